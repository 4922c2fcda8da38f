# Cell hashes

## Problem

A lender must delete erased borrowers from its source files, which changes their SHA-256. `rebuild` then has to show that nothing else changed, although the tool that saved the file respells cells.

Reader version 4 hashed each file's values after removing every known spelling, with regular expressions, in a further pass. That took 41% of `prepare` and downloaded the input again.
Whatever the normalization dropped, such as leading zeros, seconds or the order of day and month, could be edited without any message. The hashes were sequential, so one file was one task,
and a difference named no record.

## Decisions

**Detect exactly, classify approximately.** One SHA-256 tree covers each cell as it was read, so no difference is silent. Whether a difference is refused or only named needs no
cryptography: whoever wants the milder verdict can always respell a cell too. So that decision uses sums of 64-bit products, which cost a few multiplications and merge by addition.

| Policy for a difference | Verdict |
|---|---|
| Refuse all | An honest erasure with a spreadsheet or pandas would exit with 4 |
| Name all | Replaced identifiers would exit with 0 |
| Refuse if the values differ after normalization | The old rule: no list of conversions is complete, and each entry hides an edit |
| **Refuse if every cell kept its form, and else name it** | Chosen. An omission in the list of forms only turns a refusal into a warning |

The price is more warnings: `00123` saved as `123` used to count as equal. And an edit beside a conversion, in one column and range, is named instead of refused.

**Index by record, not by file.** A hash for each file and column has 108,000 entries for 2,000 files of 54 columns, and locates nothing in one large file. At most 128 ranges of global
indices have at most 330 KB in that case, for any number of files. Excluded records are zeros, so deleting them changes nothing.

| Merging across splits | Verdict |
|---|---|
| Add or XOR a hash of each cell or leaf | A generalized birthday attack finds edits that cancel |
| Return all leaf hashes | 27 GB through the client |
| **Return the largest complete subtrees, and the cells of two partial leaves** | About 300 KB for a split |

We considered storing the sum weighted by the index too, which gives the exact record of a single edit. But the sum over a nearly empty column can be inverted, and a bundle must not hold raw
values. For the same reason the sums are stored as hashes, and a range has at least 512 included records.

**Count rows instead of trying.** The old `rebuild` ran up to six `prepare`s to guess whether excluded rows were kept, blanked or deleted, and reported the error of the first. After a deletion, that attempt read
shifted rows and blamed a missing label. The lineage now has each file's counts, so the file's rows decide, separately for each file. For earlier bundles the total decides.

**File hashes stay plain SHA-256.** A tree over byte ranges would merge across splits, but an auditor could no longer compare it with `sha256sum`, and a Parquet scan skips bytes. So the task of a file's first split
hashes the file. An object that is one split is downloaded once for hash and scan; a larger one is downloaded for each.

## Figures

The first version called a kernel for each column, and NumPy for each level of the tree. On one thread that cost 1.7 us for a row of 54 columns, which looked fine. On many threads it made
`prepare` 1.6 to 2 times as slow, because each call must regain the GIL. Now a kernel takes all columns of one type, and another one all subtrees: 1.3 us, of which 11 categorical columns take 0.6 and 40 numbers 0.4.

One million rows of 54 columns with 0.1% erasures, on four threads of a busy host, alternating. The gain is that of all of reader 5:

| | Wall time, s | Processor time, s | Downloads from a store, over the input |
|---|---|---|---|
| Commit d4ffc713 | 10.2, 9.5, 9.2 | 22.4, 22.1, 22.6 | 6.5 |
| Reader 5 | 6.8, 6.2, 6.1 | 14.7, 13.7, 13.1 | 4.5 |

The scan and the file hashes together account for 2 of those downloads, because each range is read twice and compared.

Without an exclusion, reader 4 hashed no cell, so there the hashes are a new cost. Single runs with and without them took 2.9 and 2.4 s for 3 million Parquet rows, 2.3 and 1.8 s for a million CSV rows, 7.6 s both for
50 small files, and 10.0 and 8.4 s for a wide table. We keep them, because only they can tell an auditor which column and records of a restated file differ, and they cannot be computed once the original is gone.
