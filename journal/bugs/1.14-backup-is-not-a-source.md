# A lost chunk was recomputed although the backup had it

**Found by.** Known from the journal and the documents, and confirmed by an independent test.

**Symptom.** Both holders of a chunk were wiped. The job recomputed from step 0, with `backup_step` past 300.

**Cause.** A generation could start only from memory, disks or the origin that the coordinator was given.

**Fix.** The coordinator lists the backup at the start of its term and after each attempt, and `ExternalCheckpoints` offers those steps beside the
origin's. A step counts only if its chain hash is in the leader's ledger, or the record names its manifest. Workers take from it only the chunks that
no machine has. After a failed load the job recomputes from an older step, tries the backup again at doubling intervals, and switches if that works.
Waiting for the store instead would let an outage stop a job that can go on.

**Test.** `test_lost_chunks_and_archives_come_from_the_backup` in `tests/cluster/test_resumed_runs.py`; the first two tests of
`tests/simulation/test_external_checkpoints.py`.

**Cost.** Each retry during an outage ends a generation.
