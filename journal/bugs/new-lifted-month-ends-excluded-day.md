# Lifting a month ended the exclusion of one of its days

**Found by** the independent test of input in the round after commit 20c8de82. The day's records trained again without a message.

**Cause.** A period was stored as its days, without an owner.

**Fix.** Its rows have the period as their value. A lift removes its own rows, and only without any those of other periods. A job on a dataset of reader 5 stores days as before, or its run would not find them when it resumes.

**Test.** `test_lifted_month_keeps_the_exclusion_of_one_of_its_days` in `tests/ingest/keys/test_equal_selection.py`.

**Cost.** A month that reader 5 stored still takes its days with it.
