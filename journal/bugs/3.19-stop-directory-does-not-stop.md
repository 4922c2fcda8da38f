# `stop` on a dead coordinator's directory exited 0

**Found by.** The independent test of the job's lifecycle.

**Symptom.** It reported `stopped` while another coordinator trained on.

**Cause.** The absence of a process was taken for a stopped job.

**Fix.** Without a coordinator, `stop` succeeds only for the directory of `train`, a finished job, or a stop that was
recorded during the command. Otherwise it exits 1, and asks for the URLs.

**Test.** `test_stop_fails_in_a_directory_without_a_coordinator` in `tests/cluster/test_directory_reader.py`.

**Cost.** A second `stop` after the coordinator's exit gives exit code 1.
