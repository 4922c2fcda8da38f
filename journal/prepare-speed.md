# The speed of `prepare` on wide rows

The target was three times the speed of commit d4ffc713, and that of DuckDB with Polars, on `benchmarks.wide_loans` with 0.1% erasures. The first is met, and the second is not.
[Performance](../docs/reference/performance.md#prepare) has the runs.

## The floor

A row needs about 0.5 µs to decode its Parquet, and by estimate 0.3 µs for the SHA-256 of 850 bytes and 0.3 µs for 18 hash table operations and 40 levels: about 1.1 µs.
One thread took 9.3 µs before these changes, and 4.9 µs after them. Apart from the decoding and the hash table, no function now takes a tenth.

## Each change

Seconds of the named functions in one thread's profile of 4 million rows. These are single runs on a busy host, on which unchanged functions varied by 20%.
The dataset and package hashes stayed the same, so no format was redefined.

| Change | Before | After |
|---|---|---|
| Vocabulary lookups in `KeyTable`: a key of up to 14 bytes is two words, and blocks of 128 keys are prefetched | 4.7 | 0.8 |
| Counts in one growing `KeyTable`, instead of merging batches again and again | 3.6 | 1.4 |
| Distinct cells by `KeyTable`, and no regular expression for plain ASCII keys | 3.1 | 1.6 |
| Text cell hashes once for each distinct cell, from the parser's codes | 3.2 | 1.3 |
| Numeric cell hashes without branches, so that LLVM vectorizes them | 1.8 | 0.5 |
| Kind checks stop when no key is left; Arrow compiled 40 patterns for each empty array | 2.2 | 0.4 |
| `filter` instead of `take` for the included rows, and no notation evidence from columns without marks | 2.2 | 1.1 |
| Key columns: a kernel for plain identifiers, one shape without grouping, no hexadecimal round trip | 4.4 | 3.0 |
| Vocabularies sorted by 8-byte prefixes in NumPy, and their lines written by a kernel | 1.1 | 0.4 |

## Threads

Eight threads then used only 40% of eight cores. Samples of the GIL's holder were spread evenly over the calls that release it, so the cost is the number of calls.
Each row is one scan of 8 million rows.

| Variant | Wall, s | System, s | Peak, MiB | Kept |
|---|---|---|---|---|
| Chunks of 38,836 rows | 13.4 | 13.9 | 1,518 | |
| Chunks of 131,072 rows | 6.4 | 14.1 | 2,245 | Yes |
| Also `mallopt` | 6.2 | 13.0 | 2,473 | No |
| Also no `release_unused` | 6.3 | 7.8 | 2,362 | No |

Page faults were the first guess for the idle cores, and it was wrong: removing half of them changed no wall time.

The last pass peaked at 3.4 GB, because each chunk's kept mask was a view of that chunk's whole cached buffer. A copy made it 1.5 GB.

## Not tried

Local processes instead of threads would allow small chunks. Parquet's own dictionaries would spare finding the distinct cells.
The cached rows take about 330 bytes each, which the peers do not write, and a third of the processor time is still the system's.
