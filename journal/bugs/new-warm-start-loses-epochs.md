# `init --warm-start` wrote too few epochs after a job's exclusion

**Found by.** The review of `init` against the manual.

**Symptom.** The parent's job excluded 30 of 40 records and had 4 steps. For the same 10 records, the next job got 1 step, and each later week inherited that.

**Cause.** The parent's epochs were counted over its dataset, but the next dataset lacks the records that the parent's job excluded.

**Fix.** They are counted over the parent's `training_counts`. A job of an earlier release has none, and an exclusion from a later step is not in them; both count as before.

**Test.** `tests/audit/test_warm_start_epochs.py`.

**Cost.** None. Written job files keep their hashes.
