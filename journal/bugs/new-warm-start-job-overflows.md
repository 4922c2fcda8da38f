# The job of `init` still overflowed for a warm start or a large dataset

**Found by** the independent test of the data fixes (warm start), and known from the journal (over 1 GiB of records).

**How it showed.** Week 1 had the weight 1 and week 2 the weight 60. `init --warm-start` exited with 0, and `train` with 3 at step 1.

**Cause.** Only a cold start whose records fit in memory was trained in advance.

**Fix.** Both writers use `tuning/overflow_check.py`. It scans the weights in batches, so the size does not matter, and trains from the
parent's weights if there are any. No rate changes step 1, so there `init` refuses and names `--weight-scale`.

**Test.** `tests/cli/test_init_large_weights.py`; the new cases were seen to fail without the fix. The large case lowers the limit to
1,000 bytes; no dataset of 1 GiB was run.

**Cost.** With a weight above 4, `init` trains the whole job on one machine at least once. For over 1 GiB or `--trials 0` that was
[undone](new-init-trains-large-weighted-job.md).

**Later.** `init` writes numerics version 3, which has range for these weights, and the check was [removed](../muon.md#init). A warm start from version 1 is no longer checked.
