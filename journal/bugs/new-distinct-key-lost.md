# A distinct key was lost behind another exclusion

**Found by.** The independent test of the clients and connectors.

**Symptom.** Loan `007` had no outcome in week 1, and was excluded as a variant of `7` in week 2.

**Cause.** Variants were sought only in rows that nothing else excluded.

**Fix.** They are sought in every row that no value of their own column selects.

**Test.** `test_distinct_key_stays_although_another_exclusion_selected_its_rows` in `tests/data/test_key_variants.py`.

**Cost.** None.
