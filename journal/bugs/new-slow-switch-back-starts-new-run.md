# A slow switch back started a new run at step 0

**Found by** the independent test of the core. With an empty store and 0.3 s for each fsync, `saved_step` went from 200 to 0, and the run's own machines exited with 2.

**Cause.** The leader disconnects a machine that it switches. Machines without the run returned first, and the leader began a new run after 0.2 failure timeouts, although it had been told of the old one.

**Fix.** No new run begins while a machine that has reported a run of this job is absent. The same mistake had two more forms, both found in the code:
a connected machine had not yet answered its probe, and a machine was switched while a new run was about to publish step 0. The leader waits up to three failure timeouts for the first, and resigns before the second.

**What failed.** Waiting for the probes before the choice of the epoch delayed all promises. The first generation then had 61 of 64 simulated machines, and six tests failed. Only the choice of the head waits now.

**Test.** The first four tests of `tests/cluster/test_run_choice.py` fail without the fix. The reproduction script passes.

**Cost.** If every such machine is lost after its report, a new run needs a restart of the coordinator, as the status says.
