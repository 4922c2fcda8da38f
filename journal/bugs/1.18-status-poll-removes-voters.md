# Status requests during a shutdown removed voters

**Found by** the independent test of a job's lifecycle. With etcd, two of three machines could not resume the job.

**Cause.** Two of three voters cannot confirm a read with etcd, so the leader wrote a record without the third.

**Fix.** Voters that gave notice stay while the run is idle. A write under the lease shows that no newer leader shares the store, after which the quorum of an exclusive store suffices.

**Test.** `tests/simulation/test_handover.py::test_reads_during_a_shutdown_are_confirmed_and_remove_no_voter`. The script passes. Cost: one etcd write for each round of such reads.
