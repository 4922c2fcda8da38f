# An unreadable job file was never replaced

**Found by** the independent test of disk faults.

**How it showed.** A machine with EIO for `history/job-*.json` was quarantined again and again, and a job on two machines stayed paused.

**Cause.** Each probe read the job to describe the run, and failed as a whole.

**Fix.** After a media error, the description uses the record and the stored summary. The probe reports the history as unreadable, so the next record has the job.

**Test.** `test_probe_asks_for_a_job_file_that_has_become_unreadable` in `tests/cluster/test_damaged_histories.py` failed before.

**Cost.** None.
