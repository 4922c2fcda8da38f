# The step moved back although a reachable process knew better

**Found by** the earlier tests of the core (KB1 to KB4), and by asking of each process what it could have kept.

**Cause.** A leader heard only connected machines' disks, its store and its own copy. Other coordinators, followers, the memory of running processes and machines without a record were no evidence, and it answered before all waiting workers had connected.

**Fix.** Each is evidence now. [other-stores.md](../other-stores.md#the-evidence-that-kb1-to-kb4-had-left-unused) lists them, and has the pairs of histories for what remains.

**Tests.** `tests/cli/test_other_coordinators.py`, `tests/simulation/test_other_stores.py`, `test_worker_reports_the_record_that_a_snapshot_has_removed_under_it`.

**Cost.** Reads wait up to 1.25 s after a coordinator's start. A follower reads the store once more each second.
