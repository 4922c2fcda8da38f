# `test_an_abort_at_every_frame_is_recovered` failed in about 1 of 40 runs on a loaded host

**Found by** a full CI run. One worker finished the step although another had aborted at its `SPARSE_RETURN` to a third.

**Cause.** The test was wrong. The summary travels beside the frames that deliver new weights (../summary-tree.md), so a worker that is neither sender nor receiver of such a frame can have all that it needs.

**Fix.** Only those workers may finish, only for those two kinds, and only with the expected digest. The step is not committed, so that the recovery starts from step 0 on all of them.

**Test.** The test itself, and `test_a_step_that_all_have_finished_is_discarded_without_a_commit`.

**Cost.** None.
