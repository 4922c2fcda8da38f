# Failed copies counted as a finished handover

**Found by** the independent test of faults under load. Two of four receivers were full, and the old machines were released.

**Cause.** The repair became idle after three rounds, whatever their result.

**Fix.** Only confirmed copies count, and another machine takes what one cannot store. See [the release condition](../handover-confirmation.md).

**Test.** `tests/cli/test_planned_leaves.py::test_other_machines_take_what_two_cannot_store`, `tests/cluster/test_handover_copies.py::test_attempt_is_complete_exactly_if_two_remaining_disks_have_each_chunk`. The script passes.
