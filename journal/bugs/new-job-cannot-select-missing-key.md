# An exclusion could not select some missing keys

**Found by.** A lead of the independent tests, then reproduced.

**Symptom.** A job's value `UNK` or `-1` matched no record if it was a `--missing-value`, nor did `""`, although `prepare` selects all three. A date that is a `--missing-value` matched none in `prepare` either.

**Cause.** A key file had an empty line for a missing key, and also for an excluded record. Dates were compared after missing values were removed.

**Fix.** A key file of format 3 has a tab and the key for a declared missing value. Values compare it, and ranges do not; without the tab, `-1` would be in `..5`.
`""` selects those lines, and the empty ones of included records. On a released dataset it still selects nothing, so its jobs keep their hashes. Date values also compare the missing cells that are valid dates.

**Test.** `tests/data/test_missing_value_exclusions.py`.

**Cost.** The dataset hash now tells a key's declared missing value from an empty cell. A stray `""` in a job excludes every record without a key, as `COLUMN=` does in `prepare`.
