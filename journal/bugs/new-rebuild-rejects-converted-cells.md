# `rebuild` refused an honest erasure whose tool converted cells

**Found by** the independent test of the data fixes. It was a regression of the cell hashes.

**How it showed.** DuckDB deleted the excluded row and wrote the label yes/no as true/false. The dataset hash matched, but `rebuild`
exited with 4. So did `09:30` as `09:30:00`, a duration in another unit, and a list of integers as floats.

**Cause.** Any difference counted as an edit unless a list of known spellings removed it. No such list is complete.

| Option | Result |
|---|---|
| Add the spellings | Not built: it is the second such find, and each omission is a false verdict after the original is gone. |
| Never refuse for an ignored column | Not built: replaced identifiers would pass again. |
| Compare which cells are equal | Not built: replacing every identifier keeps that pattern. |
| Refuse only with evidence of an edit | Chosen. |

**Fix.** Numeric and date features are compared as `prepare` reads them. Each other column also gets a hash of its notation: the exact
text of every cell, except those of three forms that tools keep (short numbers, ISO times, plain text). Exit code 4 needs other values
and an equal notation, so every changed cell had the same stable form before and after. An unforeseen conversion changes the notation,
and the result names that column as unproved. The notation includes the decimal mark by which a cell such as `1,234` was read.

Then 30 unusual CSV columns and 15 Parquet types were saved as CSV and Parquet by DuckDB, pandas and Polars (2 of the 12 saves failed in the
tool). That gave two more false verdicts, now fixed and tested: `24:00:00` counted as a stable time, and a 128-bit integer of Polars, which
PyArrow cannot read, as an alteration. The latter exits with 2.

**Test.** The tests of converted texts and types in `tests/audit/test_erased_sources.py`; seen to fail without the fix. Its tests of edits are unchanged.

**Cost.** An edit that changes no encoded record is only named if its column's notation changes too, as from `10:30` to `11:30` or to an
empty cell (`test_edit_outside_the_stable_forms_is_refused`, expected to fail). The lineage has 80 more hexadecimal digits for each such
column of each source. The time of the further hash was not measured.

**Measured cost.** The independent test of the last fixes prepared 1 million Parquet rows with 25 float features, 25 ignored float columns and one
excluded record: 23.8 s of processor time, against 2.9 s for commit e7e2432 (busy host). Each ignored float is converted to text for its notation hash.
