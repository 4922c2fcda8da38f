# `rebuild` passed a dataset that lacked records without a recorded exclusion

**Found by** the independent test of the audit tools. A lender dropped its defaulted loans, removed that exclusion from the lineage, and passed the signed audit.

**Cause.** `rebuild` took the excluded records from the manifest, and compared only in one direction.

**Fix.** The scan applies the recorded exclusions to the excluded rows, and reports the first that none selects. In a file with its hash that is exit code 4. An erased file has no cells to compare,
so there the lineage's counts must cover its excluded records.

A rebuilt dataset's lineage used to drop `excluded_rows` and `excluded_filters`, and named blanked files like originals. It now keeps both options, and marks such a file `is_substitute`.
A day of an instant depends on the time zone database, so the excluded keys are read as a rebuild reads the included ones.
The fingerprint of a resumed `rebuild` now has the bundle's exclusions.

**The first fix trusted the lineage.** It only warned if the lineage named release 0.2.0, a substitute, or format 2 or 3, and with a false file hash it believed the counts. A lender can write each of these claims.
Now no claim excuses an excluded record whose row still has its cells (`blank_rows.py`), in any format and with or without the file's hash.

- A bundle whose dataset an earlier `rebuild` wrote may truly lack `--exclude-rows` or unread files. It equals a forged one, so one verdict must serve both. It is exit code 4, which is true of both: the recorded options do not give the dataset. The dataset is written first, so such a job still replays. `test_a_dataset_that_an_earlier_release_rebuilt_passes_with_its_excluded_rows` is the expected failure.
- The frozen readers' stored values selected fewer cells than `prepare` had, which would have refused intact bundles. We ran the check after each `prepare` of the readers' exclusion tests, and 42 of about 660 datasets were refused: the check compared as reader 3 did, and without the included rows, which show whether a cell is rounded. Of about 1,900 random datasets with mixed notations, 3 more were refused. So both marks and date orders count, as in format 4.
- Their rebuilt lineage now keeps the exclusion options too. Rows that commits up to e7e2432 stored as a printed NumPy array are parsed.
- The independent test of this fix found two more excuses: a print with `...`, which NumPy writes for over 500 ranges, and the label `+`, which looked blank. The ranges that a print omits are not recorded, so they now fail like those of an earlier `rebuild`. A label must be missing, and a `--literal-value` is never blank. That first refused `REDACTED` also in a label with an exclusion of its own, as the next independent test found; such a label counts like any column of an exclusion, apart from its positive values. That test also found that no missing target counted if there were several; now a row without any of them is blank.

**No fix exists for two cases**, in which a legal history gives the same bundle and the same files. Both exit with 0 and a warning.

1. Up to commit 38c67b3, a lineage had only an exclusion's column and count. If no hidden record shares its cell in that column with an included one, then `--exclude-value COLUMN=...` with those cells gives exactly that bundle. The lineage then shows an exclusion on the column, and `rebuild` says that it was not checked. Equal cells within a chunk refute the claim. They are not compared across chunks, since a forger would name a column of identifiers anyway.
2. If each hidden record has a missing label, or a missing cell or a placeholder like `deleted` in the column of a recorded exclusion, the file is also the result of blanking those cells in an original that the exclusion selected. The lineage has only that original's hash, which nobody can refute.

**Test.** In tests/audit/test_unrecorded_input.py: `test_an_unrecorded_exclusion_is_a_mismatch`, and `test_no_claim_excuses_an_unrecorded_exclusion` for formats 2 to 4. The two open cases are in test_known_audit_issues.py. test_equal_histories.py builds the honest and the forged history of each, and compares their bytes.

**Cost.** `rebuild` matches the keys of the excluded rows a second time. Not timed. A record whose key was replaced by another plausible key no longer counts as erased; its cell must be blanked.
