# A leader that resigned forgot the reported run

**Found by** the independent test of machines and their runs: on an empty etcd, the same process published step 0 while two voters that had reported their run were paused.

**Cause.** Reports lasted for one term, and a leader without a quorum resigns every 3T.

**Fix.** `RunEvidence` belongs to the process.

**Test.** `test_resigned_leader_remembers_the_run_that_voters_have_reported`.

**Cost.** If those machines are lost, a new run needs a restart or `retire --accept-unknown-saves`, also if their names return.
