# A resumed run answered a step before its backup

**Found by.** The independent fault test.

**Symptom.** With one outdated disk connecting first, `--resume` answered step 47 for a backup of step 800, and lost the archives.

**Cause.** The leader adopted that disk's history and published it. Only a new run took the origin's archives.

**Fix.** A history that ends before the origin gets the origin as its `lost_head`, so readers see nothing until that step is saved on two machines.
Every save adds the origin's archives. Refusing the disk was not chosen: it can also be that of a run which is restarted with its own backup.
Readers of the old run may have seen later steps, so the record also gets a new `run_id` for readers.

**Test.** `test_an_outdated_disk_does_not_move_a_resumed_run_before_its_origin` in `tests/simulation/test_external_checkpoints.py`.

**Cost.** None.
