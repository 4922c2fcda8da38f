# A warm start's damaged backup gave a bundle that could not be replayed

**Found by.** The independent test of a run's lifecycle.

**Symptom.** A shard of step 0 was truncated. `train BACKUP`, `export` and `verify` exited with 0, and `replay` failed.

**Cause.** The reader removed incomplete archives from the record, so nothing knew that one was missing.

**Fix.** The record keeps them. The first start hashes the archives, warns of the damaged ones, and names them in the new run's record. The run
recomputes them, step 0 from the parent, and uploads them again.

**Test.** `test_a_resumed_run_recomputes_the_damaged_archives_of_its_backup` in `tests/cluster/test_resumed_runs.py`.

**Cost.** The first start of a resumed run reads all archives.
