# The job of `init` overflowed with valid sample weights

**Found by** the independent test of the clients and connectors.

**How it showed.** With weights 1 and 50 and a column of many keys, `train` exited with 3. `init` had reported an infinite validation loss, and still wrote that job.

**Cause.** A delta is the sample's weight times a product of the model's weights, and has a fixed range. `init` ignored the sample weights, and its search had no direction while all trials overflowed.

**Fix.** If a weight exceeds 4, `init` trains its starting job, and halves the learning rate until none of its steps overflows. It does so again with the job that it writes.
Training is deterministic, so that is a proof, which a rule from the weight's size would not be.

**Test.** `tests/cli/test_init_large_weights.py`; seen to fail without the fix.

**Cost.** At least one full training in `init`. For `--trials 0` that was [undone](new-init-trains-large-weighted-job.md).

Warm starts and large datasets followed in [new-warm-start-job-overflows.md](new-warm-start-job-overflows.md).
