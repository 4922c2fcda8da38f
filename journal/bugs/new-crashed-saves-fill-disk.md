# Workers killed during saves filled the disk

**Found by** the independent test of the core. Twelve kills left temporary files of 10.6 checkpoints.

**Cause.** They were deleted only when the whole command started.

**Fix.** A chunk file's name starts with its writer's process id, and each worker deletes the unfinished files of dead writers when it starts.

**Test.** `tests/checkpoint/test_checkpoint_store.py::test_worker_deletes_the_unfinished_files_of_dead_writers_only`. The script passes.
