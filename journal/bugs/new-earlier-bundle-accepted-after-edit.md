# A resumed run accepted any of its bundles after an edit

**Found by** the independent test of the cluster fixes. `train` with a bundle of the unedited job exited with 0 and the edited job's weights.

**Cause.** The record said only that the run was resumed, so every prefix of its ledger passed as its origin.

**Fix.** The record has `resumed_step`, at which a bundle must end. A backup advances with the run, so any prefix still passes for it.

**Test.** `tests/cluster/control/commit/test_revisions.py::test_edited_run_accepts_only_the_bundle_that_it_began_from`, which failed without the fix.
