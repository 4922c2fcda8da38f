# `evaluate --scheduler` of a live run lost its save

**Found by** the independent test of the data pipeline. Exit code 2, "the run has no checkpoint at step N".

**Cause.** The client fixed the step, the workers read it later, and the run keeps two saves.

**Fix.** `RemoteModel` pins the save at the coordinator until it is closed.

**Test.** `tests/scoring/test_live_run_tasks.py`.

**Cost.** The command holds one of the run's two pins. A pin outlasts its reader by up to a minute, so at first the third command in a row failed; it now waits that long. The run's disks have room for two pins, so a third simultaneous reader still gets an error.
