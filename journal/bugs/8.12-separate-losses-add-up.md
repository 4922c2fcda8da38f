# Losses at different times added up to a lost quorum

**Found by** the independent check of recorded client requests.

**How it showed.** Three of five machines were lost 25 s apart, within one save interval. The job paused until `retire`.

**Cause.** A loss wrote no record. That relied on the save at each generation's start.

**Fix.** While a generation trains, each pass replaces the voters that are not usable.

**Test.** `test_separate_losses_do_not_add_up` in `tests/simulation/test_manual_bounds.py` failed before.

**Cost.** One record for each lost voter.
