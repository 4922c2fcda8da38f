# A `--key` of sort codes was always refused

**Found by.** The independent test of input files.

**Symptom.** The advised `--categorical` changed nothing.

**Cause.** Keys that resemble dates or numbers had to parse as such.

**Fix.** A key column has dates only if its first keys are dates. In a column of numbers, any other cell stays text.

**Test.** The last two cases of `test_exclusion_of_a_job_selects_the_same_records_next_week` in `tests/data/test_exact_exclusions.py`.

**Cost.** A range on such keys is refused when the job loads, not by `prepare`.
