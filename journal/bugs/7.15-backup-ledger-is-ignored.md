# The ledger in the backup was never read

**Found by** the independent test of unattended jobs: with etcd intact and the machines and `--run-dir` lost, the job stayed `starting`. The independent test of the core then showed that a former leader with an old copy recomputed from step 0 beside a backup.

**Cause.** A ledger came only from machines and the mirror.

**Fix.** The leader loads the history of the backup whenever that is longer than every other copy.

**Test.** `test_ledger_comes_from_the_backup`.

**Cost.** The last step of the backup is checked by content before the term begins to train.
