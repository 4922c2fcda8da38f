# A range of packed dates was compared as numbers

**Found by.** The independent test of the clients and connectors.

**Symptom.** `202005..20200630` also excluded January to April, and refused ISO dates when it carried over.

**Cause.** Ends that start with their year counted as numbers.

**Fix.** They become ISO dates.

**Test.** `test_range_with_packed_ends_compares_dates` in `tests/data/test_exclusion_notation.py`.
