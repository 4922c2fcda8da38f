# An empty machine stored the previous run as its current one

**Found by** the independent test of the core. Job B differed from the finished job A only in an exclusion. A machine that joined B got A's history with a vote, and exited with 2.

**Cause.** A promise binds a directory to the settings hash before it has a record. `find_run_directory` took that missing run id for a match, even for a run that the sender had in `runs/`.
The suspected loss of data is real: in the test, both joiners confirmed A's chunks in their current directories, the handover was complete, and B's retention deleted both copies.

**Fix.** A directory with the same run id comes first. Without one, an inactive run never matches the current directory, and gets its own in `runs/`.

**Test.** `test_inactive_run_stays_apart_from_a_joiners_run_with_equal_settings`. The reproduction script passes.

**Cost.** Chunks of an inactive run whose id the sender never learned go to `runs/`, even if the receiver trains that run.
