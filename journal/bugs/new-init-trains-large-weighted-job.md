# `init` trained a whole large job, even with `--trials 0`

**Found by.** The independent test of the last data fixes.

**Symptom.** With 20 million records and a weight of 10, it still ran after 30 s and had printed nothing.

**Cause.** A regression: the check for overflows ignored `--trials 0` and had no size limit.

**Fix.** That part was undone: `--trials 0` or over 1 GiB of records skip the check, also for a warm start.

**Test.** `test_zero_trials_or_a_large_dataset_read_no_record`.

**Cost.** Such a job may stop with an overflow, as in earlier releases. That is open: the two cases of `test_job_does_not_overflow` for it are expected to fail, and a new case with one trial checks the same weights.

**Later.** For a while, `--trials 0` checked a cold start of up to 16 MiB again; 600,000 narrow records took 1.5 to 3.4 s on one thread. That was undone too, because the manual of e7e2432 promises that it reads no record.
The overflow is an error with exit code 3, and never gives wrong weights.

A rule for larger jobs was tried and failed. Three datasets of 600,000 records, each with the weights 1 and 64, needed the rate divided by 1, by 8, and by more than 32.
Training only the first steps fails too: the overflows came at steps 12 to 312 of 324.
