# `report` exited with 0 for a replay that differs

**Found by** the independent test of the audit tools. With `--data` of another hash it exited with 2.

**Cause.** The command only printed the verdict.

**Fix.** `write_report` writes the page, and raises MismatchError. `--data` is compared first. A replay directory that cannot be read is no mismatch any more.

**Test.** `test_report_of_another_dataset_is_a_mismatch` in tests/audit/test_shipped_checks.py. Two tests that expected a returned verdict now expect the error and the page.

**Cost.** None.
