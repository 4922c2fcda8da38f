# One failed read gave exit code 4 for an intact bundle

**Found by** the independent test of the operator's tools. An EIO in the model file, or in a replay's chunk file for `report`, sufficed.

**Cause.** Three places turned every InputError, or an unavailable chunk, into a mismatch.

**Fix.** They keep an error whose cause is a failed read.

**Test.** `test_no_failed_read_is_a_mismatch` in tests/audit/test_shipped_checks.py fails each read in turn.

**Cost.** None.
