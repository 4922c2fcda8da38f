# `report` showed a validation result whose checksum fails

**Found by** the independent test of the operator's tools. After one flipped bit in a backup's copy of a result, the page had an AUC of 0.7445 and `status` 0.6445, or `report` exited with 2.

**Cause.** The report took the step's last `validation` line with its own decoder.

**Fix.** It chooses the line as `status` does: intact, and of the ledger's weights.

**Test.** `test_the_report_skips_a_damaged_copy_of_a_result` in tests/cluster/coordinator/test_repeated_ending.py.

**Cost.** None.
