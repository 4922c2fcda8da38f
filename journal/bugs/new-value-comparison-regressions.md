# Regressions and gaps of the comparison by value

**Found by** the independent test of that fix.

| How it showed | Cause | Fix |
|---|---|---|
| KeyError for CSV files that are partitioned by the label | With no selected field, the CSV reader returns all of them under their positions | Only named columns are hashed |
| Snapshots of `01/02/2020` and `02/01/2020` were refused as copies | The comparison lacked `--date-format`, and fell back to the lineage's lossy form of a date | It uses the formats, and else the text |
| A data frame's named index hid a copy | It was read from the CSV file only | Each compared column is requested by name |
| A float32 amount above 131,072 differed from its CSV text: a copy passed, and an honest `rebuild` failed. A time of day hid a copy too | Its hundredths were hashed, which its shortest text lacks. A time had a zero fraction | Those digits have their own hash, which a float32 column lacks. The fraction is trimmed |

Many small files with a rare label were also slow, because equal labels led to hashing every column. Files under 32 rows are now told apart
by name first, and the others by three columns. For float16, see [new-float16-hides-copy.md](new-float16-hides-copy.md).

**Test.** The last tests of `tests/data/test_duplicate_files.py` and `tests/audit/test_erased_sources.py`; seen to fail without the fix.
