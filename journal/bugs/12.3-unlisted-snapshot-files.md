# `rebuild` confirmed a snapshot of which the dataset lacked whole files

**Found by** the independent test of the audit tools. The lineage named a version of 3,000 records for a dataset of 2,000.

**Cause.** A snapshot's files were paired like those of a directory, where others are ignored.

**Fix.** A recorded snapshot must have exactly the lineage's files. Another `--snapshot` may have more, because a table grows and its old versions are vacuumed; that gives a warning, and the rebuilt lineage records `unread_count`. A lineage of 0.2.0 without exclusion options may stem from such a rebuild, and gets the warning.

**Test.** `test_an_unlisted_file_of_the_recorded_snapshot_is_a_mismatch` in tests/audit/test_unrecorded_input.py.

**Cost.** None.
