# A deleted borrower kept an embedding row after an earlier reader's dataset

**Found by** the review of the known issues. After a dataset of readers 1 to 4, or one of reader 5 with keys like `CAD-12300`, a full snapshot without an excluded borrower kept that borrower's employer, with a warning.

**Cause.** Only a stored sample could show a snapshot. Formats 1 to 3 have none, although a dataset has its key files. Reader 5 sampled `CAD-12300` as -12300, so no key matched.

**Fix.** If a new exclusion selects no record, the sample is computed from the key file. A sample of such amounts is compared by its digits. Reader 5 repeats its results.
A key file of dates was at first left out, since it does not show how an excluded date was written. That does not matter for a snapshot, so it now counts.

**Test.** `test_dataset_of_an_earlier_reader_shows_a_snapshot` and the test after it in `tests/ingest/keys/test_deleted_borrowers.py`.

**Cost.** Such a week reads the earlier key files once.
