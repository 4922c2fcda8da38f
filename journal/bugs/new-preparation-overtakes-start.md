# An early probation overtook a relayed start

**Found by** the independent test of the fix for [13.16](13.16-crashes-shrink-cluster.md). Above 32 workers, a join without any fault ended with a failed link, and was repeated.

**Cause.** A member was still fetching its plan when the next `Prepare` arrived, which closed the links that it had prepared for that plan. Earlier, a `Prepare` always followed the first step.

**Fix.** While a start waits for its plan, a preparation or its cancellation waits too.

**Test.** `test_a_preparation_does_not_overtake_a_relayed_start` in `tests/cluster/worker/test_training_thread.py`.

**Cost.** None.
