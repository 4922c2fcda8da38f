# A stopped job exited with 0 beside another job's bundle

**Found by** the independent test of unattended jobs.

**How it showed.** Another job's bundle appeared at `--output`. SIGTERM at step 188 of 1,000,000 then gave exit code 0.

**Cause.** The command's last check asked only whether any bundle was there.

**Fix.** `confirm_outputs` applies the checks of a repetition to the bundle and the backup, unless this process has verified the same versions of them.

**Test.** `test_the_bundle_of_another_job_does_not_complete_a_stopped_one`.

**Cost.** A standby reads the whole bundle before it exits with 0.
