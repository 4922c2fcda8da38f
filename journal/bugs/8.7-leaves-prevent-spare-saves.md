# Regular leaves prevented every spare save

**Found by** the independent check of recorded client requests.

**How it showed.** With a leave every 20 s and a save every 30 s, the loss of the preemptible machines recomputed from step 0.

**Cause.** No spare save was chosen during a leave, and afterwards only from the new generation's saves, of which there was none.

**Fix.** The choice goes on during leaves, and takes the published step if the generation has not saved.

**Test.** `test_regular_leaves_do_not_prevent_spare_saves` in `tests/simulation/test_manual_bounds.py` failed before.

**Cost.** The copies of a spare save share the links with a handover.
