# A tiny model's largest chunk lacks its spare copy, without a reason in the status

**Found by** the independent review of [KB44](KB44-recomputation-on-small-disks.md), in the simulator with eight machines.

**Cause.** The rules count a machine's mean share of the spare copies, and that chunk is several such shares.

**Open.** No fix was attempted.

**Test.** `test_largest_chunk_of_a_tiny_model_has_a_spare_copy_or_the_status_has_a_reason` in `tests/simulation/test_known_copy_issues.py`, an expected failure.
