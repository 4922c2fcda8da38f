# `PrepareOptions` consumed an iterator

**Found by.** The independent test of clients and connectors.

**Symptom.** An ignored column became a feature.

**Cause.** Validation read the iterator once.

**Fix.** Iterators, sets and arrays become lists first.

**Test.** `test_options_may_be_iterators` in `tests/data/test_exact_exclusions.py`.

**Cost.** None.
