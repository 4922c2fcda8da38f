# An exclusion of reader 3 missed keys like `+4915120001628` after the upgrade

**Found by** the independent test of input files of commit 20c8de82. `prepare --preprocessing` included the erased borrower of an unchanged file, with exit code 0.

**Cause.** Readers 1 to 3 stored the digest of the cell as written, and reader 5 compared only its number.

**Fix.** In a converted column, a key also has its written text as a form, and the spellings `+7`, `7,00`, `.5` and `1.234.567` of its number as variants (`keys/earlier_forms.py`). Lifts and a job's repeated values use the same forms. Datasets that 20c8de82 converted kept the digests, so their next week excludes the borrower again. Refusing the conversion was rejected: the digests suffice.

**Test.** `test_exclusion_of_each_reader_version_carries_over` in `tests/ingest/keys/test_equal_selection.py`.

**Cost.** Up to five more digests for each key of a converted column, until its exclusions are restated.
