# A handover skipped a run whose `state.json` was damaged

**Found by** the independent test of the core. After one flipped bit in `runs/RUN/history/state.json`, the machine left with exit code 0, and its 16 intact chunks kept one copy.

**Cause.** `map_run_directories` omits a directory without a readable history.

**Fix.** The directory's name has the run id, so its chunks go to two machines that have that run's history. If there are fewer, the exit code is 5.
The current run's id is in its [summary](new-next-job-deletes-unexported-chunks.md).

**Tests.** `test_chunks_of_a_run_with_a_damaged_state_go_to_machines_with_its_history` and `test_chunks_whose_history_was_set_aside_are_not_released`.

**Cost.** A damaged copy of a run that the other machines have deleted gave exit code 5, which is [fixed](new-damaged-deleted-run-blocks-handover.md).
