# A replaced leader printed an old step after a stop

**Found by** the independent test of the cluster fixes. With `--exit-when-done` it printed step 50, after its successor had published step 355.

**Cause.** The final status was always treated as confirmed.

**Fix.** If the voters have not stored the stop, they must confirm the head. Asking them in every case would race with workers that exit at the job's end.

**Test.** `tests/cluster/test_coordinator_succession.py::test_the_final_status_of_a_stop_has_a_step_only_if_voters_confirm_it`, which failed without the fix.
