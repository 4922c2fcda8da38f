# An earlier run directory moved the step back

**Found by** the independent test of unattended jobs: the command was repeated on its first node after a total loss, and `--retire-after` published step 76 after 759.

**Cause.** Any intact SQLite record counted as current, and only the step of the backup was compared, not its epoch.

**Fix.** A takeover is written to the backup before it publishes, and a later record there makes the store old. The leader then trains to the end with its steps withheld ([skipped-voters.md](../skipped-voters.md)).

**Test.** `test_earlier_private_store_finishes_the_job_without_showing_a_step`.

**Cost.** Such a job shows no step, and writes no backup, before its last step.
