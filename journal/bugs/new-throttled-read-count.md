# A test expected one download for each text read

**Found by.** A full CI run.

**Symptom.** `test_a_throttled_read_of_a_few_bytes_is_retried` counted 12 GET requests instead of 6, also when run alone. The texts were right.

**Cause.** Since the fix for downloads damaged in transit, a text read downloads each range twice and compares the results. The test still had the old count.

**Fix.** The test was wrong. It expects exactly 3 reads × 2 downloads × 2 attempts, with the same workload and throttling. The independent review of changed tests found it as strict.
