# `stop DIR` succeeds whenever the directory of `train` has no coordinator

**Found by** the independent tests of the core and of the operator's tools, in two ways.

- `stop` exited with 0 and "stopped at 5" while a `train` was loading its job. That command then trained on.
- The last backup failed, and `stop` exited with 5. A repeated `stop` exited with 0, although the backup was still behind. The manual gives only the codes 5, for that failure, and 1, once the coordinator has ended.

**Cause.** Without a coordinator, `stop` returns the stored status. `train` leaves no sign in the directory until it has loaded, and that status says nothing of the backup.

**Open.** No fix was attempted, for lack of time to test one.

**Tests.** `tests/cli/test_known_stop_issues.py`, expected failures.
