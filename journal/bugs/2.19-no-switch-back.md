# Machines did not switch back after a job that published nothing

**Found by** the independent test of the operator's tools.

**How it showed.** Week 1 was recomputed although every machine had it in `runs/`. With a lost store, its step went from 600 to 0.

**Cause.** The leader looked at `runs/` only if the current run was foreign, not if it was empty.

**Fix.** A machine that no record binds switches to the leader's run if it keeps one. An empty directory is not kept in `runs/`.

**Test.** `test_machines_switch_back_from_a_job_that_published_nothing` fails on e7e2432, and passes now. The script `operations/no_switch_back_after_unstarted_job`, also with `--lost-store` exits 0.
