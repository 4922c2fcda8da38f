# `stop` returned before the last backup

**Found by.** The independent test of the connectors.

**Symptom.** With uploads of 8 s, `stop` exited with 0, the machines were released, and the backup lacked the stopped step.

**Cause.** The request returned `stopped` after 3 s, whatever the backup did.

**Fix.** The status stays `running`, with a reason, until the last backup has ended. That also covers scripts that poll for `finished`.

**Test.** `test_stop_waits_for_the_last_backup` in `tests/cluster/coordinator/test_last_backup.py`.

**Cost.** `stop` takes as long as the upload.
