# A range on large float32 values lost an end

**Found by.** The independent test of the fixes to input files.

**Symptom.** `100000000..100000016` excluded 2 records of a float32 column instead of 3, without a warning. Commit e7e2432 excluded 3.

**Cause.** A cell that rounds to an end is compared by its shortest digits, here 100000020.

**Fix.** A float cell that equals the end exactly is inside too.

**Test.** `test_range_includes_the_float32_values_at_its_ends` in `tests/data/test_range_ends.py`.

**In a job.** The key file had only the shortest digits. Storing the exact ones alone, the first attempt, loses the end 1000000000000, whose float32 is 999999995904.
Marking such lines as floats, the second, gave CSV and Parquet different hashes. So the file keeps the shortest digits, and a job refuses the exact ones if they miss a key
and every key could be a float32: `test_job_selects_a_float32_key_by_its_shortest_digits_and_refuses_others`.

**In reader 5**, that refusal was missing, so a job selected 2 records where `prepare` selected 3. The dataset now records that a column has such keys (`has_large_float32`), and a job
then matches both readings and refuses a difference: `test_job_selects_the_float32_keys_of_prepare_or_refuses`. It cannot select by both, because the dataset hash does not cover that fact.
