# A new leader took a leave beside a crashed machine for a shutdown

**Found by** the independent test of the cluster. The coordinator and one of five machines crashed, and three then left with exit code 0. One copy remained, and the job paused until `retire`.

**Cause.** A leader counted the machines that it had never seen as lost only if a notice dated from the previous term.

**Fix.** At the first notice, every absent machine that the record names counts as lost at the start of the term.

**Test.** `tests/simulation/test_overlapping_leaves.py::test_new_leader_waits_for_a_machine_that_was_lost_before_its_term`.

**Cost.** In a term's first 12T, or 30 s, a shutdown also waits for machines that were lost long before and not retired.
