# `rebuild --snapshot` crashed on a deletion vector in any file but the last

**Found by** the independent test of the operator's tools. It ended with an AssertionError, on the route that the manual recommends.

**Cause.** The guessed pairing takes a file of equal size for identical. The cell hashes were merged before the guess was checked.

**Fix.** Each file's row count is compared first, so the next pairing is tried.

**Test.** `test_a_deletion_vector_may_be_in_any_file` in tests/audit/test_snapshot_workflow.py.

**Cost.** None.
