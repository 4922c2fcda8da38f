# `evaluate --scheduler` of a live run lost its save

**Found by** the independent test of the data pipeline. Exit code 2, "the run has no checkpoint at step N".

**Cause.** The client fixed the step, the workers read it later, and the run keeps two saves.

**Fix.** `RemoteModel` pins the save at the coordinator until it is closed.

**Test.** `tests/scoring/test_live_run_tasks.py`.

**Cost.** The command holds one of the run's two pins. Without a reachable coordinator or a free pin, it fails as before.
