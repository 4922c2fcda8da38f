# `init --trials 0` trained a whole large job

**Found by.** The independent test of the last data fixes.

**Symptom.** With 20 million records and a weight of 10, it still ran after 30 s and had printed nothing.

**Cause.** A regression: the check for overflows ignored `--trials 0` and had no size limit.

**Fix.** From 500,000 records on, `--trials 0` skips the check, also for a warm start, and otherwise `init` says what it trains. Smaller datasets are always checked.

**Test.** `test_zero_trials_read_no_record_of_a_large_dataset`.

**Cost.** Such a job may stop with an overflow, as in earlier releases.
