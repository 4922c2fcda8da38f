# A damaged download of compressed data refused an intact object

**Found by** the independent test of the data pipeline. Exit code 2 instead of a second attempt.

**Cause.** PyArrow raises OSError for corrupt data, which counted as an I/O error and skipped the confirming download.

**Fix.** `is_io_error` requires an errno.

**Test.** `tests/object_store/test_damaged_compressed_input.py`.

**Cost.** None.
