# The replay of an unfinished run's bundle kept three voters

**Found by** the independent check of the proofs in [KB47](KB47-leaves-exit-with-6.md).

**How it showed.** Three machines replayed the bundle of a stopped run on a ring, and then finished another job. A leave exited with 6, as if the replay could go on.

**Cause.** A machine took a run for finished only at its job's last step. A replay ends at its bundle's.

**Fix.** The record already has that step, as `resumed_step`, and only a replay has another settings hash than its job. At that step it is finished, like the replay of a finished bundle. A run that resumes from a bundle is not.

The independent test of the fixes then showed a regression. A stopped run's machines replayed a bundle of its edited job, made elsewhere, and a coordinator with that job and an empty store began a new run at step 0.
It took the finished replay for a run of its own job, and so the stopped run for another job's. Runs with another settings hash no longer count for that; by reading, the replay of a finished bundle had the same effect.

**Tests.** `tests/cluster/test_finished_replays.py`, `test_finished_replay_of_a_revision_does_not_replace_a_stopped_run` in `tests/cluster/test_revived_runs.py`, and `test_finished_job_shrinks_to_two_machines_after_the_replay_of_a_stopped_run` in `tests/cli/test_leaves_with_lost_voters.py`, which was an expected failure.

**Cost.** None; no format changes. A replay that began before commit 20c8de82 has no `resumed_step`, and stays unfinished.
