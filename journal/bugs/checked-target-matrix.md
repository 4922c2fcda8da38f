# A job with several targets never took a step from an object store

**Found by** the independent test of tables and targets.

**How it showed.** `train --workers 1` on an `s3://` dataset with a target matrix stayed at step 0 without end, with the reason `worker 0 of machine-1 reported a failure: fetch`.
The same dataset in a directory trained. Any job in which a holder-only machine checks another and has no dataset of its own was affected.

**Cause.** That machine asks a computing worker for the records, and allocated one byte for each label. The matrix has two bytes for each target, so every reply failed its size check.

**Fix.** It allocates the labels by the job's targets.

**Test.** `test_holder_without_shards_checks_a_worker_with_several_targets`. Without the fix, the command does not end.
