# Reading a column by all of its values

## Problem

Sixteen small files were misread or wrongly refused. The causes were few: decisions came from the first
rows, or from columns that had nothing to do with them; they were not stored; and a key's text followed
its Arrow type. One `email` column also put 2,969 addresses into a bundle.

## Decisions

**Kinds: guess from 1,024 rows, verify on all.** A survey before every run would read the input twice.
The first pass already counts every distinct key, so it can vote again on each text column, and a numeric
column only needs a check for a leading zero, a long integer or a value that does not parse. In doubt, that
column's distinct values are counted and the pass restarts. The cost: a bad cell in an inferred column is
reported only after one more read, since it could be the first of many codes.

**The notation is beside the manifest, not in it.** The plan was to store it in the manifest. But then the
German and the Parquet export of one table would have two dataset hashes, and a replay would need the very
same spelling. So `notation.json` travels with runs and bundles outside the dataset hash.

**Other numeric columns still count as evidence.** Deciding each column alone refuses every file with
`"25,500"` beside `12.5`, and every monthly date column, both of which were read rightly before. The risk is an
undeclared code like `62.01` beside `25.500`. If all amounts have a point, they are scaled alike and get the same
levels; if some are below 1,000, the column is refused.

**Two-digit years.** Refusing `%y` outright breaks a documented option. A window from today's date would make the
hash depend on the clock. Refusing 40 to 68 catches any column that crosses the pivot of `strptime`. A column that
lies wholly in 1900 to 1939, or in 2069 to 2099, is still misread without `--earliest-year`.

**Table formats are refused, not read.** Three client libraries, with catalogs and delete files, would
outweigh the reader. The Python API takes the Arrow table that those libraries return.

**Keys are hashed without a secret,** because a bundle must score any row by itself. A random salt would make the
dataset hash random, so the column name is the salt; it only defeats ready-made lists of hashed addresses.
`prepare` hashes each vocabulary once, and looks rows up by the raw keys that it still has in memory.

**Unknown values.** The share that training expects is the leave-one-out estimate, since the training rows
themselves are nearly all known. Dates get a margin: without it, every next month would be refused. The
thresholds are judgment, not measurement.

## Measurements

`python -m benchmarks.prepare --repeats 1 CASE`, 16 workers on 32 idle cores of an AMD EPYC, release and new code
in turn. Seconds, as the median (range) of three.

| Case | Release | New |
|---|---|---|
| `4000000.parquet` | 3.56 (3.03-3.66) | 3.61 (3.51-3.92) |
| `2000000.csv` | 3.07 (2.56-3.18) | 3.16 (3.12-4.08) |
| `text-500000.csv` | 2.78 (2.42-2.89) | 3.08 (2.95-3.58) |
| `keys-1000000.parquet` | 3.19 (2.90-3.64) | 3.22 (3.01-3.30) |
| `files-1000000.csv` | 3.71 (3.43-4.77) | 4.86 (4.65-5.09) |
| CPU time of all five | 88.3 (82.6-96.1) | 76.2 (75.6-81.4) |

The new code also hashes its input for `lineage.json`. The table precedes a cheaper search for the header. With
that, the last case took 6.38 (6.11-6.44) against the release's 6.09 (5.63-7.42), with 8 workers on a busy host.

`--format-version 1` gave the release's dataset hash on six benchmark inputs, and its files on two public credit
data sets. The type tests pass on PyArrow 18.1 and 27, with files from DuckDB and Polars. Spark and Impala were
imitated with PyArrow (INT96, unannotated bytes). Polars' Int128 is refused, because PyArrow cannot open it.

Of 72 re-saved variants of a small table, 43 gave the clean hash, 18 were changes of content, and 7 were refused
with the cause. One only changed the case of the printed names and one their order. An added column and
spreadsheet serial dates give another dataset, as before.

## What failed

- Classifying every distinct key with each pattern took 1.1 s of CPU for 400,000 rows of unique keys. One
  combined pattern first, which most keys fail at once, made it 0.18 s.
- Extracting the currency of every row took 0.62 s for 300,000 rows; extracting one and matching the rest, 0.17 s.
- Many small CSV files became 31% slower, with less CPU time. The one reading thread seems to be the limit
  there: it tried all four separators on 100 rows of each file while holding the GIL.
- Making `2.50` and `2.5` one key would turn the month `10.2020` into `10.202`. Inference and dates use the text as written.
- The reader was meant to shrink, and grew from 1,611 to about 2,200 lines: the checks of quotes, footers and types are new.
- Exclusions are still index ranges in the job, limited to 1,000,000. A hundred million scattered records need a
  bitmap that the job names by hash, and that workers, revisions and bundles carry.

## What an independent check found

Files from pandas, DuckDB, Polars, deltalake and PyIceberg, each with a known right value, showed these further misreadings:

| Input | Result | Now |
|---|---|---|
| Range `20/01/2020..21/01/2020` | Compared as text: 50 rows instead of 2 | Refused |
| Range `2020-02..2020-02` on timestamps | 0 rows instead of 29 | Whole months and quarters |
| Totals named `All` or `Somme`, or `Total` in a later column | One more record | Refused, by the word or by a column's sum |
| `69.326 €` in a comma-separated file | 69.326 | Refused if a column has both `850` and `1.200`; otherwise still a fraction |
| `0 days 01:06:40`, `3 days`, `2015-W48-1` | Categories | Refused |
| An index that DuckDB named `column0` | A feature | Ignored |

Two-digit years first kept the window 1969 to 2039 without an option, so that most old commands ran unchanged. But `12/31/99`
as a maturity and `01/01/25` as a birth were then misread, and nothing in the column shows it. `%y` now always needs
`--earliest-year`, at the price of one more option in commands that were right.

Still not detected: subtotals before the last row, a total under an unknown caption in a file of several blocks, and an `index`
column with repeated values. A pandas `Period` in Parquet is read as its ordinal number, and in CSV as a date. [Later work](misread-inputs.md) fixed
all of these but the `index` column.

## The rules for sentinels and undecided marks that resulted

### Sentinels

`prepare` looks for undeclared codes that occur more than once at either end of a column's sample:

| Code | Result |
|---|---|
| `-99`, `-999` and the like, below values that are never negative | Refused |
| `999`, `9998`, `8888`, `999.9`, `2147483647`, `-1` and the like, apart from the other values | Refused |
| The same close to the other values, as a cap is; `-9` to `-2` and `96` to `99` apart from them; dates like `9999-12-31` | Warning, and read as a value |

*Apart* means a gap of 10 median distances between neighbouring values, and, unless only the code is negative, of twice the width of the nearest 5% of the values.
The refusal suggests the `--missing-value` options. To keep the code as a value, pass `--numeric COLUMN`. A code that `--missing-value` gives to another
column gets only the warning.

A column that has `1.234` or `1,234` beside a whole number like `950`, or with a currency symbol, probably holds amounts with thousands separators. So whatever other
columns show, it is refused rather than read as fractions, unless `--decimal-mark` is given or the same column has a value like `12.5` in any file.
If training used that decimal mark, new rows are refused only if they have both a whole number and a value with a trailing zero, such as `950` and `1.200`.

A category, label or key that is written as in training has the same key in every file. For that, its column keeps the mark of its first cells
of each **shape**: `1.234`, `1,234`, `1.234.567`, `1,0` and `1,5`. Only `--decimal-mark COLUMN=MARK` changes it, or in a `--key` of numbers, a cell that is valid only with the other mark.

| Category, if no option or number shows a mark | Reading |
|---|---|
| `2,0`, also if numbers show a point | As written if its column has a cell like `1,5`, or if a numeric feature has a value that is not whole. Otherwise `2` |
| `1,5` | As written; in scoring, `1.5` if training had no such cell |
| `1.234` or `1,234` | With the mark of the training files, or else a point |
| The same, if training had no such cell | Refused if the other mark gives a known category, or if `2.000` would be the known `2` in a file with semicolons or one that refuses such a number. A cell like `2.25` in its column decides it |
