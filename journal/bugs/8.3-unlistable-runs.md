# A machine that could not list `runs/` exited with 0

**Found by** the independent test of machines' leaves and run switches.

**How it showed.** Without read permission on `runs/`, machines left without a handover of an unexported run.

**Cause.** `Path.glob` ignores PermissionError.

**Fix.** The listings of runs, steps, chunk files and job files raise. An unreadable later step no longer lets a run count as exported, and one deleted file no longer hides its whole step from the sender.
A probe still answers for the current run, and names what it could not read in `unreadable_names`.

**Test.** `test_directory_that_cannot_be_listed_is_not_released[runs]` and `test_run_with_an_unreadable_later_step_is_not_exported` in `tests/cluster/test_handover_release.py` failed before.

**Cost.** A machine that cannot list `runs/` receives no handover. One that cannot list a step of its current run is quarantined.
