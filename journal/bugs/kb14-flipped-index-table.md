# One flipped bit in a worker's index table gives a wrong hash (open)

**Found by** the documents, as a stated limit. A sweep then flipped the lowest bit of the first element of about 100 kinds of arrays below 1 KiB, one at a time, in one of three workers with a full check.

**How it showed.** After a flip in `Layout.embedding_row_starts`, all three workers accepted a step with the same wrong weights hash. Every other flip changed no weights hash, or failed the step. Other bits were not swept.

**Cause.** No checksum covers the layout's tables. Why the second computation misses this one was not traced. In all six runs of four steps that gave a wrong hash, one of the next two steps failed, but the wrong step had been accepted. With `MAX_COPIED_VALUE_COUNT = 0`, as in the other tests of the step, the same flip left the hash of step 1 right.

**Fix.** None was tried. A checksum of the layout that each step verifies should cover this table, but not Python objects.

**Test.** `tests/step/test_flipped_index_tables.py`, an expected failure. Its workers are threads, without a coordinator, so nothing was published.
