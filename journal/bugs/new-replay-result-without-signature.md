# A crash left a replay's result without its signature

**Found by** a review of `conclude_replay`, and reproduced by reading the directory before each rename. Until the next `replay`, `report --replay` exited with 4, as for a forged result.

**Cause.** The old signature was deleted first, and the new one written last.

**Fix.** The old result is deleted before its signature, and the new one is written after its signature. A crash now leaves no result, which the same command writes again.

**Test.** `test_a_crash_leaves_no_result_with_a_bad_signature`.
