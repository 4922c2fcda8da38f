# Excluding one timestamp excluded its whole second

**Found by.** The independent test of clients and connectors.

**Symptom.** All records of that second were excluded.

**Cause.** Dates are parsed to whole seconds.

**Fix.** Values, range ends, key files and digests keep the fraction.

**Test.** `test_fraction_of_a_second_is_compared` in `tests/data/test_exact_exclusions.py`.

**Cost.** A carried date hashes each row that has a fraction.
