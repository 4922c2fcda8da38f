# Starvation quarantined healthy machines, and kept a coordinator from its quorum

**Found by** the run of [1,000 processes on one host](../thousand-processes.md), which has the measurements and two fixes that failed.

**Causes.** A training thread with under 1% of a core counted as blocked. And each connection attempt expired in a starved coordinator's queue, but still cost it a handshake.

**Fix.** An interval in which a computing thread is runnable does not count as blocked. It does not reset the time either, so a thread that polls is still found.
A worker's oldest attempt at each URL stays open for 0.5 s per worker, beside its usual attempts. It keeps its position in the queue, and a partition delays no new attempt.

**Tests.** The first two of `tests/cluster/test_starved_processes.py`, which were strict expected failures. The run of 1,000 processes was not repeated.

**Cost.** One more open socket for each URL. A polling thread on a busy host is found later.
