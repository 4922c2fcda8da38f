# A job that `stop` had stopped never recomputed a lost checkpoint

**Found by** the independent test of the core. More than 6T after `stop`, the saved chunks were deleted, and `export` failed with all workers running.

**Cause.** The stop's timeout of 6T counted the time in which the job was stopped, and its expiry was permanent.

**Fix.** Each recomputation has its own timeout, and one that expires is tried again after 12T.

**Test.** `test_job_that_was_stopped_long_ago_recomputes_its_lost_checkpoint`. **Cost.** None.
