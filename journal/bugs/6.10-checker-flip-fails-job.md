# A flipped bit in a row checker failed the job

**Found by** the independent test of faulty hardware.

**How it showed.** Every generation failed the same row check, nobody was blamed, and the eighth failure ended the job.

**Cause.** Differing rows name no suspect, and a recovery kept the process with its kernels' constant tables.

**Fix.** After a failed check without a suspect, the leader restarts all workers of the generation. Their disconnections do not count as flapping.

**Test.** `test_damaged_row_checker_fails_only_one_check` damages one process's row checker. On e7e2432 the job fails with "1 recomputed rows differ"; now one check fails. The script `hardware/checker_flip_fails_job` exits 0.

**Cost.** A failed check without a suspect restarts every worker. Their state in memory was discarded before too.
