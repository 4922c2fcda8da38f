# A lift let a warm start drop a later exclusion

**Found by.** The independent test of the clients and connectors.

**Symptom.** After `--lift-exclusion id`, a job excluded L9. A warm start from its bundle on the same dataset trained on L9.

**Cause.** The lift waived each exclusion of the column, whenever it was added.

**Fix.** `lift_count` orders the lifts of a chain, and a lift waives nothing of a bundle that already counts it.

**Test.** `test_lifting_does_not_permit_dropping_a_later_exclusion` in `tests/data/test_exact_exclusions.py`.

**Cost.** None.
