# A file of new loans counted as a snapshot, and lost trained embedding rows

**Found by** the independent test of input. With `--exclude-value default=` carried, a first exclusion on an ignored column that selected no record erased 234 of 1,177 employers, although `--key loan_id` had no earlier key.

**Cause.** Any column with a sample could show a snapshot for a column without one, and every file repeats the keys of a label.

**Fix.** Only an identifier counts. One with few keys, like a state, needs over half as many as the column of the exclusion, and no other may disagree. Without one, the keys stay with a warning. A column with its own sample still decides for itself. Reader 5 repeats its results.

The first fix let the identifier with the most keys decide. Its independent test found that a `--key` of 50 states then still showed a snapshot, and that a key of export times hid a real one.
The second asked each identifier for half as many keys. Its test found that a state then showed a snapshot for 60 brokers, and a borrower none for three loans each.

**Test.** `test_only_the_identifier_shows_a_snapshot_for_another_column` in `tests/ingest/keys/test_deleted_borrowers.py`, and `test_coarse_keys.py`.

**Cost.** A real snapshot whose only samples are of features, labels or a few much coarser keys now keeps the absent keys, with that warning.
