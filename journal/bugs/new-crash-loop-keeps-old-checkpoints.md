# A voter in a crash loop kept five old checkpoints

**Found by** a failure of `test_machine_in_a_crash_loop_does_not_keep_the_job_from_starting` on a busy host, seen once. The limit is four beyond those of the machine's record.

**Cause.** The voter's record was at step 75, and it knew of the publication of 65. It still had the chunks of 9, 26, 33 and 42 from before its crash loop, and the manifest of 54.
Only a publication that brings a new save deleted chunks. Either this one was of a change of voters, or the worker crashed before the deletion; the logs do not say which.

**Fix.** A commit of a later save deletes what neither it nor the published record before it retains. As in every such deletion, the newest step with chunks stays.

**Test.** `test_next_save_frees_the_checkpoints_that_a_publication_has_left`.

**Cost.** Two more listings of the checkpoint directory in each such commit.
