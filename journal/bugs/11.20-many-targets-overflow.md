# The job of `init` overflowed with many correlated targets

**Found by** the independent test of the step. 60 labels sufficed, and `init` wrote a job although all trials had overflowed.

**Cause.** Gradients below the output layer add up over the targets, and their limit had no headroom for that.

**Fix.** The job key `optimizer.headroom_bits`, which is not hashed at its default, so every existing job keeps its hashes. `init` sets one bit for each doubling above eight targets, and fails if all trials overflow.

**Test.** `test_the_job_of_256_correlated_labels_does_not_overflow` and `test_init_fails_if_every_trial_overflows` in tests/tuning/test_written_targets.py.

**Cost.** Each bit doubles the smallest gradient that is resolved. The effect on quality was not measured.
