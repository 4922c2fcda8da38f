# A failed read of the dataset failed the job

**Found by.** The independent test of the core.

**Symptom.** After 2 s of `EIO` on a shared dataset, the job failed with altered records.

**Cause.** The kernel reports a failed read and a wrong hash alike, and two machines with an input error fail a job.

**Fix.** After any bad page, the source opens the file again and rereads in Python, which yields the error number and replaces a stale descriptor.
`is_transient_error` classifies errors for workers, `export` and the backup path. A transient one only quarantines the machine.

**Test.** `test_a_read_that_fails_once_is_repeated` and `test_failing_reads_on_all_machines_pause_the_job` in `tests/data/test_transient_errors.py`.

**Cost.** A dataset with a permanent `EIO` pauses the job instead of failing it.
