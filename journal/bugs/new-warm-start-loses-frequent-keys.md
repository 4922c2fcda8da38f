# The checks of frequent keys ignored the keys that a later week had added

**Found by.** The independent test of the clients.

**Symptom.** Week 2 added a key with 45% of the rows to 25 others. Its respelling passed `prepare --preprocessing`, `predict` accepted it as a fill value, and `report` gave the index 0.004 instead of 1.76.

**Cause.** The checks took the first rows of a vocabulary for its most frequent keys, but `--preprocessing` appends new keys.

**Fix.** A later key gets its own bin if it is over twice as frequent as the rarest of the first 20, and has at least 4 of the sampled `rare_keys`.
That sample gives its count, so no format changes. A report with the dataset uses its own sample.
Since the count is an estimate, such a key is a fill value only if the missing share, times the share of the other keys, exceeds 5%.

**Test.** `tests/data/test_reused_key_drift.py`, and `test_stability_index_has_the_keys_that_a_later_week_added` in `tests/audit/test_report.py`.

**Cost.** A second count of each column with such keys; not measured.

**Still open.** A smaller filled share is not refused. Datasets of earlier releases have no `rare_keys`, so their checks are as before.
`test_small_filled_share_of_an_added_key_is_refused` is expected to fail.
