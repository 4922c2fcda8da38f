# A step was published in one zone while two were up

**Found by** the independent check of recorded client requests. A later check showed it for a postponed join too.

**How it showed.** After a pause of a zone that was shorter than T, and while a returned zone's join was postponed, published steps had no chunk in that zone.

**Cause.** A save's failure domains were those of the generation's workers.

**Fix.** No generation starts without suspects or joiners that are the only second zone. If such a machine connects later, its join is urgent, and a save that begins after that is not published. The next generation repeats it.
A save that began earlier still counts, or a crash loop of the only machine of a zone could prevent all saves.
Copying the unpublished save to the second zone was not built: it needs its own rounds, listings and timeouts beside those of the repair.

**Test.** `test_suspected_zone_has_each_published_step` and `test_returning_zone_has_each_step_that_is_saved_during_its_probation` in `tests/simulation/test_manual_bounds.py` failed before.

**Cost.** A pause of one of two zones stops the steps for up to T instead of 0.3 s. No new save is published during the probation of a second zone.
