# The report's sample omitted whole months of a panel

**Found by.** The independent test of the clients.

**Symptom.** For 20,000 loans of 12 months, sorted by loan and month, a random sample of the training rows had a stability index of 11.76. It is now 0.002.

**Cause.** The report took every 12th record. A stride that shares a divisor with the period of the rows omits whole months. The rows of the response curves had a second such stride.

**Fix.** Both take a pseudorandom row of each interval, with the function that `prepare` already used for its own sample.

**Test.** `test_samples_have_every_month_of_a_panel` in `tests/audit/test_report.py`.

**Cost.** The sampled figures of a report differ slightly from those of earlier releases.
