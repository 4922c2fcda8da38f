# One comparison for exclusions

**Problem.** `prepare`, jobs, carried digests and vocabularies compared a key as raw text, as canonical text or as a float, by the spelling of
the values in a list. Independent tests showed a dozen cases in which one exclusion selected different records on two routes.

## Keys

`encode_keys` gives a cell its canonical text and, for a number, its exact digits. An option's values are put into a column and take the same
function. Key files and digests hold its result.

| Option | Result |
|---|---|
| Store the decimal mark in the manifest, so that a job can read `"2.000"` | Rejected: the dataset hash must be equal for every spelling. A job refuses that string |
| Use the new comparison for every job | Rejected: released jobs would get other hashes. A key column's `kind` in the manifest selects it |
| Remove units and read periods in every column | Rejected: `$5` and `5%` are different categories, and `S12020` is an identifier. The column's kind decides |

The property test first had 12 seeds. With 138 more, 8 failed: a padded key was no variant of `+21` or `1,000.00`, because only the cell's text was
folded. Its number is folded too now, and two of those seeds were added.

## Notation

Excluded rows must not decide a notation, but a range needs one to select them. So there are three stages:

1. Rows that an exclusion selects under both decimal marks and both date orders, where they are valid, are set aside.
2. The others decide the notation of the exclusions.
3. The included rows decide that of everything else. `rebuild` knows them, and so decides alike.

## The split into files

The manual promised one hash for any split, and also that a variant stays only if one file has both spellings. Both cannot hold. Deciding on the whole
input would train on an erased customer whenever an old and a newly padded export are read together. Always excluding variants would lose the
customers `Ab7` and `007`. So the rule stays, and the manual names the case. [A rule on the rows](bugs/new-variant-depends-on-split.md) was tried and undone.

## Cost

CPU seconds for a CSV file of 2 million rows and 12 columns with 2 workers, in three alternating runs on a busy host. The exclusions are 100,000 keys and one range.

| Command | Commit e7e2432 | With these fixes, and the others of the reader |
|---|---|---|
| `prepare` without exclusions | 2.4, 2.6, 2.6 | 2.9, 2.4, 3.4 |
| `prepare` with them | 6.7, 7.7, 7.6 | 10.0, 9.1, 11.4 |
| `prepare --preprocessing`, which carries them | 4.5, 6.5, 6.2 | 8.8, 9.9, 11.4 |
| A job with the keys | 1.9, 2.4, 2.0 | 1.8, 1.4, 2.0 |
