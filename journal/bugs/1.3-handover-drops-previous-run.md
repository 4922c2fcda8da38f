# Replacing machines lost the previous unexported run

**Found by** the independent test of a job's lifecycle. Week 1 could not be exported after its machines were replaced during week 2.

**Cause.** The repair covers only the current run.

**Fix.** The leaving machine offers the history and the chunks of every unexported run, and the receivers note that its vote has left. See [the release condition](../handover-confirmation.md).

**Test.** `tests/cli/test_planned_leaves.py::test_unexported_run_outlives_all_its_machines_during_the_next_job`. The script passes.
