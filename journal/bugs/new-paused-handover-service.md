# A paused handover service made `worker` ignore SIGTERM

**Found by** the independent test of the fixes to the operator's tools. No release had it.

**How it showed.** In a parallel replay, `worker` still ran 140 s after the signal.

**Cause.** It waited for that [new process](new-parallel-replay-skips-handover.md) without a timeout.

**Fix.** The process is killed after a pause of one failure timeout. It is then restarted, or the supervisor hands over itself.

**Test.** `test_worker_exits_although_its_handover_service_is_paused`, which failed without the fix.
