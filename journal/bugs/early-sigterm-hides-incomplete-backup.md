# `train --backup` exited with 0 after SIGTERM, although the backup was behind

**Found by** the independent tests of the core and of the operator's tools. The signal came while the kernels loaded, or the coordinator died during the stop. The command printed step 300, and the backup had step 0.

**Cause.** Without a coordinator's final status, the command reported the stored one, and nothing looked at the backup.

**Fix.** The command then compares the backup with the stored record by content, as [a stop without a head](new-stop-without-head-skips-backup.md) does, and exits with 5 if it is incomplete.
The same path printed `finished` with the hashes of another job that had finished in the directory. It now refuses other settings with 2, and reports `stopped` without hashes for other exclusions.

**Test.** `test_sigterm_before_the_coordinator_starts_succeeds_only_with_a_complete_backup`.

**Cost.** Such an exit reads the backup's last step and archives. A second Ctrl-C ends that.
