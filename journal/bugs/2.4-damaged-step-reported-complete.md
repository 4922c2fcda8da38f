# A damaged backup step was reported as complete

**Found by.** The independent test of the operator's tools.

**Symptom.** A resumed run skipped the damaged step 60, reached it again, and reported `backup_step` 60 without writing it.

**Cause.** The writer checked names and sizes, and only a resuming coordinator checked content.

**Fix.** `BackupWriter` compares the ledger, shards, archives and preprocessing files with their hashes, writes what differs, and reads it back.
`ContentChecks` repeats a check when a file's version changes. All readers of a backup hash its newest step. Two related mistakes are fixed too:
skipping a step dropped the exclusions that only its manifest had, and the manifest's record had no checksum. File types and sizes are checked before
a read.

**Test.** `test_a_resumed_run_replaces_the_damaged_step_and_keeps_its_exclusions` and the next three tests in `tests/cluster/coordinator/test_backup_content.py`.

**Cost.** The leader reads each backup once, and the archives once in each term. `status BACKUP` reads the newest step and all archives. Damage that
changes no time or ETag is seen only by the next term or reader.
