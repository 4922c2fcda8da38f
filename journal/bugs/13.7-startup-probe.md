# The chart's liveness probe ended a coordinator that was copying its inputs

**Found by** the independent review of the coordinator's environment. The copy had 2 minutes instead of 30.

**Cause.** A `tcpSocket` probe succeeds once the port listens, which is before the copy.

**Fix.** The startup probe runs the same `/healthz` command. That left the released chart and users' own `tcpSocket` probes exposed, so the port now also opens only after the copy, as the manual had promised. No kubelet ran.

**Test.** `test_the_liveness_probe_begins_only_after_the_first_healthy_answer` in tests/deploy/test_chart.py, and tests/cluster/coordinator/test_port_opening.py.

**Cost.** A request during the copy is refused instead of queued.
