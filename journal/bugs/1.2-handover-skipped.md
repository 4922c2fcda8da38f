# A handover was taken for a shutdown after a crash

**Found by** the journal of the fault tests. One machine crashed, one stayed, and the others exited without copies once 4T had passed.

**Cause.** The leader gave a lost machine 4T, and copied nothing to a single machine.

**Fix.** The machine that stays gets everything at once. The others wait for the lost one until they give up, and then exit with 5.

**Test.** `tests/simulation/test_handover.py::test_leaving_machines_wait_for_a_crashed_one_that_may_be_the_second_to_stay`. The script passes. That test asserted the early release, and now asserts the opposite. Cost: a shutdown within 12T of two crashes takes 25 s.
