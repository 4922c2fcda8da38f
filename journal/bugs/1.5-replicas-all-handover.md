# With all replicas, a handover ended before the joiners had the saved step

**Found by** the independent test of a job's lifecycle. Steps were recomputed after `handover_finished`.

**Cause.** No chunk moves in that mode, so nothing waited for the joiners, and later saves went only to the leavers.

**Fix.** Two remaining machines must be members. The leavers are then taken out of the generation, and only a confirmation that begins after that counts.

**Test.** `tests/simulation/test_handover.py::test_with_all_replicas_the_joiners_get_the_saved_step`. The script passed six of seven runs. In the other, beside other tests, its set-up found no `handover_finished` after an exit; the logs were not kept.
