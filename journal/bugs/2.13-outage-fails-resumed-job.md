# A store outage failed a job that was loading its backup

**Found by.** The independent test of the operator's tools.

**Symptom.** After 30 s of 503 answers the job was `failed`.

**Cause.** A failed read counted as a worker's error, of which eight fail a job.

**Fix.** It has its own cause, `origin`. The job pauses with the reason and tries again within three failure timeouts, without the reporting machine
if it can spare that. Only a replay still fails, for a damaged bundle.

**Test.** `test_an_outage_of_the_origin_pauses_the_job` in `tests/simulation/test_external_checkpoints.py`.

**Cost.** A job whose workers can never read the backup pauses instead of failing.
