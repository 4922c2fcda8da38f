# The frozen readers against the released programs

The frozen readers share their parsers with reader 5, and the archives in `tests/compat/` have only a few tables. So the independent test of the frozen readers ran
each released program and this one on seeded random input. It had CSV in four encodings with four separators, or Parquet of 17 column types; about 20 spellings each of numbers and dates;
missing values, footers, partitions and exclusions; and a second week with `--preprocessing`. Files had at most 700 rows, so nothing that depends on chunks was compared.

The counts are of commands that both programs accepted. The released program wrote each bundle.

| Commit | Inputs | First weeks | Second weeks | Bundles verified | Rebuilt | Replayed | Scored inputs | Other results |
|---|---|---|---|---|---|---|---|---|
| 2dec89c | 499 | 367 | 92 | 47 | No lineage | 14 | 138 | 38 in `prepare`, 7 in `predict` |
| 38c67b3 | 479 | 376 | 117 | 43 | 43 | 15 | 120 | 0 |
| e7e2432 | 376 | 296 | 288 | 36 | 36 | 9 | 97 | 0 |
| d4ffc713, also with its earlier readers | 285 | 226 | 213 | 21 | 21 | 8 | 61 | 0 |

In all 45 cases this program equals d4ffc713. No reader version repeats what 2dec89c misread, such as `2019Q1` or `09MAR2018` as a category, and a row of bare separators as a record.
The table omits second weeks that are refused because the first two commits stored no excluded values; d4ffc713 refuses them too.
