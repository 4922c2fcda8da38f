# A killed and repeated `rebuild` accepted a false erasure

**Found by** the independent test of the operator's tools.

**Symptom.** After a kill in the last pass, the same command exited with 0 instead of 4, for a lineage with an erasure that never happened, and for an edited file without excluded records.

**Cause.** `LineageChecker` is in no checkpoint, so it saw only the rows after the cursor.

**Fix.** If the dataset has exclusions, a resumed rebuild gives all rows to the checker in a separate pass. Storing its findings would need the bundle's claims in the
checkpoint's fingerprint, and the state of every matcher.

**Test.** tests/audit/test_resumed_rebuild.py.

**Cost.** That one more read of the input, only after an interruption. It was not timed.
