# A finished run stayed paused after its late holders had returned

**Found by** the independent test of the last fixes to the operator's tools. A finished run on nine machines restarted while `--data` had the next dataset, and three
machines came four minutes late. 302 s later it was still paused (2 of 2 runs), though `export` worked. With delays of up to 190 s it finished within 25 s.

**Cause.** Each group of machines starts a recomputation, fails on the dataset, and is quarantined for doubling times, so the groups are seldom usable together.
Before that quarantine was introduced, the run failed, which is worse.

**Fix.** Once per T, the leader checks whether the usable machines and those that lacked the data together have the saved step, and then lifts these quarantines.
Lifting them at each arrival was rejected: a recomputation that fails just after the last arrival would quarantine the machines again.

**Test.** `tests/cli/test_restarts_without_data.py::test_a_finished_run_ends_its_pause_when_a_late_holder_returns`.
