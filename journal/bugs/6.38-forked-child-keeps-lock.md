# A forked child kept the run directory locked

**Found by** the independent test of the weekly workflow.

**How it showed.** After `api.train` returned, a second call said that the directory was in use.

**Cause.** Closing a descriptor does not release a lock that a fork shares.

**Fix.** The process that took the lock unlocks it explicitly.

**Test.** `test_forked_child_does_not_keep_a_closed_lock` fails on e7e2432, and passes now. The script `weekly/forked_child_keeps_run_directory_locked` exits 0.
