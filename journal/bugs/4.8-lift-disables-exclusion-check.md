# Lifting one value let a warm start drop the column's other exclusions

**Found by.** The independent test of the weekly workflow.

**Symptom.** `init` and `train` accepted a dataset that lacked an erasure of the parent's job.

**Cause.** The dataset recorded only the column of a lift.

**Fix.** It records the lifted digests and ranges. A released dataset has only the column, and stays accepted.

**Test.** `test_lifting_one_value_does_not_permit_dropping_another` in `tests/data/test_exact_exclusions.py`.

**Cost.** The digest of a lifted value stays for one more week.
