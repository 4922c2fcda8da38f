# The chart's liveness probe ended a coordinator that was copying its inputs

**Found by** the independent review of the coordinator's environment. The copy had 2 minutes instead of 30.

**Cause.** A `tcpSocket` probe succeeds once the port listens, which is before the copy.

**Fix.** The startup probe runs the same `/healthz` command. The shared script applies the old probes itself, so it cannot show the fix. No kubelet ran.

**Test.** `test_the_liveness_probe_begins_only_after_the_first_healthy_answer` in tests/deploy/test_chart.py.

**Cost.** None.
