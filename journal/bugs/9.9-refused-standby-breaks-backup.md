# A refused standby ended the backups of an earlier release

**Found by** the independent test of unattended jobs.

**How it showed.** A new standby beside a d4ffc713 leader exited with 2, but had rewritten `backup.json` to format 2. All later backups failed.

**Cause.** The check at the start was the same claim that a leader makes, and it precedes the comparison of the releases.

**Fix.** At the start, the marker is written only into an empty directory, which also tests the permission to write. Only a leader with a published record replaces one.

**Test.** `test_a_coordinator_that_does_not_lead_a_run_keeps_the_format_of_the_backup`.
