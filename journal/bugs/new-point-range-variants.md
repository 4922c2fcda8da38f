# A range with equal ends selected more records in the next week

**Found by.** The independent test of clients and connectors.

**Symptom.** `AA..AA` also excluded `Aa` in week 2.

**Cause.** It carried over as a value, but had not recorded its distinct keys.

**Fix.** Such a range of text is a value from the start.

**Test.** `test_range_of_one_text_selects_the_same_records_next_week` in `tests/data/test_exact_exclusions.py`.

**Cost.** None.
