# `prepare --preprocessing` accepted a fill value in a categorical column

**Found by.** The independent test of the clients.

**Symptom.** A column was 35% missing in week 1, and filled with its mode in week 2. `predict` refused that file, but `prepare` printed nothing.

**Cause.** Erasing a key renumbers a vocabulary, so `prepare` compared no histogram of categories.

**Fix.** From reader version 4 on, it maps each category to that of the earlier dataset. New keys count as unknown ones for the stability index.

**Test.** `test_prepare_refuses_a_filled_category` and `test_prepare_warns_of_other_shares` in `tests/data/test_reused_key_drift.py`.

**Cost.** Both vocabularies of each column are read once more; not measured. No hash changes.

**Still open.** A new key like `Not given` for the missing values gets at most the warning. Counting new keys as a fill value was tried and undone:
the independent test of that fix showed it refusing a new quarter, and new servicers beside excluded missing values. [Exact counts](estimated-key-counts.md) later refused `Not given`. A real new category with the same counts is refused too, which is a known issue.
