# A deleted `best.json` was not read from its copy

**Found by** a lead that an earlier check had seen once; the test reproduced it.

**Cause.** A missing record counted as no best checkpoint, so the next cleanup also deleted that checkpoint.

**Fix.** A missing record is read from its copy, like a damaged one.

**Test.** `tests/cli/test_redundant_files.py::test_a_deleted_best_record_is_read_from_its_copy`.
