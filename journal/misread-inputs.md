# Inputs that resemble something else

## Problem

Files with a known right value were still misread without an error: `1.200` beside `950`, periods like `2024H1`, sentinels in another
notation, weights of 0.0055, subtotals. Others could not be read: notes below a table, a last record that says `Trailer`, `$ -`. And
each run named one bad column, so two real files needed five runs.

## Decisions

**Grouping is decided by the whole column, not by its first rows or its neighbours.** Two earlier checks looked at 1,024 rows for
particular digits, and missed `950`, a late `850`, and any file with a ratio column. One kernel now ORs each cell's shape into flags for its
column, and stops at the first value like `12.5`. A writer gives all fractions equal decimals or the shortest digits, so `1.234` beside an integer or a
currency symbol is doubtful. Only then is the input searched for an unambiguous value. Reading it as 1234 without asking was rejected: rates in
eighths (`5`, `4.125`) have the same shape. A column of only `25.500` stays a fraction, and has the same levels either way.

**Summaries are found by arithmetic, and confirmed by text.** Options:

| Option | Why not |
|---|---|
| A list of captions, in every cell | Misses other languages, and refuses the collateral `Trailer` |
| A value equals the sum of any run of rows above it | Round amounts match by chance in every block |
| Running sums from the start of the file and from the last summary | Chosen: one chance of a false match for each row, and it needs no second read |

The first version refused one of the first 100 random files whose categories included `Total` and `Average`, three times over and for three reasons: any small
integer is within half a unit of its mean; two rows add up to the third by chance; and a word absent from 12 neighbours is not rare. With those fixed, all 300
files of that test pass. The thresholds are judgment, and `--footer-rows 0` overrides them. It also ran on the reading thread and cost it 0.36 us a row, more than all its
other work. The workers now parse the amounts, and the sums take 0.05 us.

**Notes are skipped, totals are refused.** A line with too few fields is no record in any reading, unless the file was cut off; so it must look like prose.
A total has all its fields, and skipping it on a heuristic could drop a record and shift every later index.

**Small weights are refused, not rescaled.** A scale chosen from the data would differ between two weeks, and change the loss without a trace in the
options. The limit, a mean relative error of 2% in either class, accepts every weight of at least 0.1.

**An undeclared sentinel is refused if it lies apart.** At first it only got a warning, for fear of refusing caps. But a monotonic constraint makes 999 the
safest score, and a later file with empty cells gets an untrained level. A cap has no gap before it, so the gap decides. Of 31,034 numeric columns in 2,293 public tables (Rdatasets), the first rule refused 11.
The doubtful ones, such as a district 98, all had one or two digits, so those codes, except a lone -1, get only the warning. Reading a code as missing without asking was rejected:
-7 and -8 may mean different things. Dates stay a warning, because 9999-12-31 for "open" is in the right order.
Declared ones were misread too: `9,999` removed 9.999, `-999%` and `999.9000244` were kept, and so was `9999-12-31 23:59:59`.

**A spelling that codes share counts only if the whole column has it.** `2021-267`, `III/2024`, `03-24` and `3122024` became categories or numbers out of order. A majority would also take
serial numbers. With the stricter rule, none of 34,615 public columns changed its kind. The suggested `--date-format` is derived from the first value's tokens, because a list of patterns
ended in advice to pass `--categorical`.

**Parquet is searched for totals only behind an unusual last row.** Running sums over every file would cost the reading thread time for what only a converted spreadsheet has.
In the 2,293 tables it found one row, a true mean. A file of 400 random columns was refused, though: a 1.992 in a row with a null was taken for the running sum 1,992.
So the last row must itself be a summary, and in any file a single sum without a known caption needs most of the summed columns to match, unless it is among the last rows.

**Date formats left the hash.** They say how a file is spelled, as the decimal mark does, and the same table as Parquet had another hash. The price is a new hash
for an old command with `--date-format`.

**A reader version, not a dataset format.** The stored files did not change, only what some text means. A bundle whose lineage has no version is rebuilt
with version 1. Passing the bundle's column kinds as options instead would not cover key columns, sentinels or periods.

**All problems at once** costs nothing until the first one. Then a second pass parses each column alone, and again without the refused rows.

## Evidence

A bundle that commit 38c67b3 made from a Parquet and a CSV file with six of these misreadings rebuilds to its hash. Of 73 re-saved variants of a small table,
44 gave the clean hash, 18 were changes of content, and 9 were refused with the cause. An added column and spreadsheet serial dates give another dataset, as before.
That run also showed bad advice: `--categorical` for one mistyped cell, and `--missing-value` for a row of units.

## The rules for files and summary rows that resulted

| Input | Handling |
|---|---|
| Directory | Searched recursively for Parquet, `*.csv` and `*.tsv`, in natural order (`part-2` before `part-10`). Other files, and table files whose name starts with `_`, are skipped with a warning; other names that start with `.` or `_` without one. |
| Partition directory, `year=2024/` | Becomes a column, also if it is the named directory or directly above the named path. So `loans`, `loans/year=*` and `loans/*/*.parquet` are one table. |
| Delta Lake or Iceberg table | One snapshot, without its deleted rows. |
| Hudi, Paimon, DuckLake or transactional Hive table | Refused, from any path inside it, because its files include deleted rows. Export it, or read it with its own library and pass the Arrow table to the Python API. |
| Uncommitted file | Skipped with a warning: one that `_spark_metadata` of a Spark streaming sink or a Databricks `_committed_*` file does not list, or in a directory, a file or subdirectory named `*.tmp`, `*.pending`, `*.inprogress`, `*._COPYING_`, `*.tmp.parquet` or `~$*`. |
| Output of a Spark or Hadoop job that is running or has failed, as its `_temporary` directory shows | Refused, also beside an earlier `_SUCCESS`. So is a named file inside a job's staging directory. |
| Backup or unfinished download in a directory, such as `a.parquet.bak`, `a.parquet~` or `a.parquet.part` | Skipped with a warning. |
| Two files of one partition with rows and the same bytes, or the same values in the same order, such as `a.csv` and `a (1).csv`, `a.csv.gz` or `a.parquet` | Refused by `prepare`. Below 32 rows, values are compared only if the names differ just in their suffix. |
| File that changes while it is read | Refused. |
| Compressed CSV | By suffix: `.gz`, `.bz2`, `.xz`, `.zst`, `.lz4`, or `.zip` with one member. Concatenated streams are all read. |
| CSV file with a zero-filled block, as a power loss leaves | Refused with its line. Fewer than 512 zero bytes at the end of a field are padding. |
| Empty file | Skipped with a warning. |
| Arrow table, data frame | In the Python API. A column of mixed types, such as numbers among dates, is refused if it is read. |
| Column names | Compared without case and surrounding spaces, and stored in lower case. All files need the same columns, apart from ignored ones. |
| Row index | Ignored unless an option names it: an unnamed column, the index of a pandas or Dask data frame, and distinct integers named `index`, `level_0` or `row_nr`, or `column0` or `_c0` if the other columns have real names. A named pandas `RangeIndex` is read only from the data frame itself; for a file, save it with `index=True`. |
| CSV header | The row that names the label, below at most 100 title rows. Repeated headers, blank lines and rows of bare separators are not records, also in `predict`. A row with a value only in an ignored column is one. |
| CSV quotes | As in RFC 4180. A stray quote that would join rows or cells, and a quote escaped with a backslash, are refused with their line. A value whose own lines look like the table's records has the same bytes, and needs Parquet. |
| Text below a CSV table | Skipped with a warning: notes like `Source: ...` or `(40 rows)` at the end, and a heading after a blank line. A truncated record is refused. With `--exclude-rows`, a note padded with separators keeps its index and must be excluded. |
| Spreadsheet text guard: `="007"`, or `'007` before a number, date or code | Removed, in any file type. `predict --key` copies it. |
| Total, subtotal or average in a CSV file, or at the end of a Parquet file | Refused, with the option that leaves it out. |

The reader keeps running sums of the four columns with the largest values. A row is a summary if it has the sum or mean of the
rows above it, or of those since the previous summary, and also has a caption or empty cells unlike its neighbours. The caption may be in any
language and any column, read or not. A first or last row with empty cells and a word like `Total` needs no matching sum. Without a known caption, means count only
in a row with empty cells that has them in most of those columns, at the end or after another summary. A complete
record whose category is `Total` or `Trailer` is a record.

A Parquet file is searched only if its last row has such a word or an unusual null, and only in the read columns of its last chunk, which has up to 131,072 rows.
`--footer-rows 0` turns that off too.
