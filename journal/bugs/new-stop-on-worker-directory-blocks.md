# `stop` on a running worker's directory blocked

**Found by.** The independent test of the operator's tools.

**Symptom.** `stop` waited for its whole timeout, and `status` said `starting` for a finished job.

**Cause.** The worker's lock was taken for a coordinator's.

**Fix.** A directory with a history and no `cluster.json` is read from its files at once.

**Test.** `test_stop_fails_in_a_directory_without_a_coordinator` in `tests/cluster/test_directory_reader.py`.

**Cost.** None.
