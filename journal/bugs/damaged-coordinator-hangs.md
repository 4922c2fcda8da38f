# A damaged coordinator hung, or failed every request

**Found by** the [bit-flip campaign](../bit-flip-campaign.md).

**Cause.** Only the damaged interpreter looked for its own damage.

**Fix.** A child process requests `/healthz` on the coordinator's own port each second. After 6 failure timeouts without an answer, and at least 30 s, it sends SIGALRM, which
logs all stacks, and then SIGKILL. The kernel kills it with its parent. It replaces the count of failed callbacks. The other counts stay: they see errors behind a working `/healthz`.

| A healthy coordinator | Why that time does not count |
|---|---|
| Is suspended with its monitor | The monitor adds up intervals, and reads no clock. |
| Is paused, starved, or waits for a disk | With a thread that does not sleep, only its processor time counts. |
| Is frozen alone, which looks like sleep | A harmless signal stays pending. |
| Is overloaded | The event loop sends 20 heartbeats a second. A second with 1 to 14 does not count, and a request has no timeout. |
| Has no descriptors | The heartbeat says so. |
| Waits for its log | The monitor waits for the same descriptor. |
| Is behind a firewall | The kernel connects and answers keepalives, so their failure is not the process's. |
| Refuses the certificate | That is an answer. |
| Starts or exits | The monitor runs only while the port is served. |

The Python API runs the coordinator in a process of its own. A container's first process ignores SIGKILL from inside, so its handler of SIGALRM is `_exit`.

**Rejected.** The workers' alarm needs a working interpreter, and misses a loop that runs but accepts nothing. `/v1/status` would cost a round of the voters each second.
Heartbeats from a task came in every other iteration of a slow loop, and the overload test ended the coordinator; they are now a timer's callback.

**Cost.** One more Python process, and one request a second.

A leader that answers but never publishes has [its own check](new-ignored-proposal-stalls.md).

**Tests.** `tests/cluster/test_damaged_coordinator.py` and `test_liveness_monitor.py`. A freezer has no test.
