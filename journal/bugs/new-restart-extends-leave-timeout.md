# The restart of a leaving machine's workers reset the handover's timeout

**Found by** the independent test of the cluster fixes. With one peer paused, and the worker killed 15 s after SIGTERM, the machine gave up after 56 s instead of 26 s.

**Cause.** A regression of [the restart](new-killed-worker-reports-lost-coordinator.md). The new worker counted from its own start, and took chunks that were confirmed again for progress.

**Tried and undone.** The supervisor gave restarted workers a deadline, 2T before the end of the timeout, which brought the script back to 26 s.
The independent test of that fix then lost a save: only a worker hears the leader, so the machine missed replacements that started after the deadline,
took its dead peers for a shutdown, and exited with 0 with the only copy. A late exit is the smaller harm.

**Open.** With a paused peer and no restart, giving up takes 41 s too: the last requests to that peer each wait for T.

**Tests.** Both cases are expected failures in `tests/faults/test_handover_timeout.py`.

**Later.** Both are fixed by [one deadline in the supervisor](../machine-lifecycle.md).
