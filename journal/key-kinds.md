# The kind of a key column

**Problem.** Reader 5 guessed whether a key has numbers from its first 1,024 included rows, and then read every cell like a feature. Six bugs followed (11.2 to 11.4, 11.6, 11.24, 11.31): the order of the rows and the
exclusion itself changed which records it selects, and `CAD-12300` was -12300.

**Decision.** Each scan samples all cells of a key or compared column, also excluded ones: the 256 distinct texts with the lowest hashes, and four of each class of which one text can decide, such as a padded integer or a
currency. Samples merge associatively, so no order or split changes them. If the kind differs from the first guess, the input is scanned again. The dataset stores the kind and the column's one currency, and later weeks,
lifts and `rebuild` use those. The type counts the keys of excluded rows too, so one such key can change the dataset hash, though no record. The exception is a stray text among integers: an excluded `TEST` made the column text, and a later erasure of 1007 then kept `00001007`.

| Option | Why not |
|---|---|
| Count all distinct keys, as for a doubtful feature | A further pass and a shuffle of each identifier, for a decision that a sample makes alike unless the column is about half numbers |
| Count rows, which add up without a sample | One frequent placeholder would outvote a column of dates |
| Never drop a currency outside the features | A range on an ignored column of `USD 1,007.50` would compare text, and a job could not exclude such a `--key` by a range |
| Decide only for the column | `EUR 1001` in a later week would still be the excluded `1001`. So a cell loses only its column's currency |
| Use all cells for a compared feature too | Invalid cells of excluded rows could give it a kind in which its included cells are invalid. All cells decide only whether `007` can be another key there |

**Cost.** Processor seconds of `prepare` for one million rows with a key and one feature, in one process, three alternating runs on a busy host. Later weeks sample only a column of numbers.

| Keys | Reader 5 | Reader 6 |
|---|---|---|
| Integers | 0.68, 0.66, 0.68 | 0.87, 0.86, 0.75 |
| `LN-000000012` | 1.07, 1.02, 0.99 | 1.26, 1.11, 1.19 |
| `12.25` | 3.89, 3.59, 3.47 | 4.43, 4.36, 4.49 |

**What remains.** With over 256 distinct texts, the majority is that of the sample. A column that is no `--key`, and has only `(1001)` or only `USD 1001`, has amounts. A job reads values by the hashed type alone, so it refuses a
currency that an integer column lacks, where `prepare` only finds no record, and an amount like `$7.50` among fractions, which it used to miss with a warning.

**Earlier datasets.** Their tables have the number of such a key, without its currency. The first week of reader 6 makes the column text and keeps that number as a variant, so no erased borrower returns. It compares its keys, read as amounts, with the profile
of those numbers, and then replaces that profile, unless it shows that they were no such codes.
