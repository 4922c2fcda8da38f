# The speed of `prepare` on wide rows

The target was three times the speed of commit d4ffc713, and that of DuckDB with Polars, on `benchmarks.wide_loans` with 0.1% erasures. Threads met only the first.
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

## Processes

The larger chunks were not enough: a scan on eight threads used 2.8 cores, and the many small calls for the key columns took 41% of the threads' time for 16% of the work.
So a large input now runs in child processes. One run each of 8.4 million rows, on 8 cores of a busy host:

| Seconds | Scan | Count | Fit | Encode | Command |
|---|---|---|---|---|---|
| Threads | 12.8 | 2.4 | 1.8 | 2.6 | 23.1 |
| Processes | 13.5, 10.9 | 0.9, 0.9 | 0.8, 0.7 | 1.8, 1.6 | 21.0, 17.2 |

Each process first spent 3.6 s on imports there, hence the threshold of 134 million cells; they now skip SciPy and pandas, as the command does. The cost is memory: about 0.9 GB for each process, instead of 2.3 GB in all.
`multiprocessing` would fork a process with threads, or import the caller's script. A local Dask cluster would need the extra, and keeps no parsed rows. So the pool is 150 lines of our own.

At 10.5 million rows the peers are still ahead in two of three pairs, by 12% and 36%; on threads, at 16 million rows, they had been ahead in all three, by 35 to 42%. At 1 million rows the imports decide.
Those runs had a busier host than the earlier ones, in which d4ffc713 took 77 to 96 s for 16 million rows, so only the ratios within a series count. In that series, threads took 10 to 20 s for the CSV file and d4ffc713 45 to 67.

## The tasks at full size

On 64 machines, a row cost 9 µs in the scan and 13 µs in the encode pass, with the store and the tunnels on the same cores. Two Dask workers of one host took 3.3 µs for each.
Earlier profiles had 4,000 erasures. With the real 2 million, the search in their table alone was 13% of a scan, and the encode pass repeated it.

One process ran each task on 131,072 rows 15 times in each variant, in turns. The figures are the thread's least and median time in ns a row, on a very busy host; its longest runs took up to twice the median.
The dataset and package hashes stayed the same.

| Variant | Scan | Encode |
|---|---|---|
| All changes | 2,052, 2,797 | 1,038, 1,278 |
| Without prefetching the first four probes of a search, for 64 keys at a time | 2,250, 3,176 | 1,057, 1,218 (unaffected) |
| Without the scan's mask, so that the encode pass matches the keys again | 2,018, 2,750 (unaffected) | 1,213, 1,460 |
| Without limiting a worker process's stacks to 131,072 cells | 2,422, 3,446 | 1,186, 1,435 |
| Without all three | 2,381, 3,166 | 1,522, 1,968 |

So the scan gained 12 to 14%, and the encode pass 32 to 35%. The scan's last two rows contradict each other, which shows the noise. Alone, a search in 4 million rows took 62, 62 and 55 ns instead of 368, 384 and 320.
The stacks had been made large for threads, which share the GIL. A process has no such reason, and a stack of 25 MB passed through memory five times.
The mask travels in the scan's result, compressed. Not timed alone: a chunk builds its row mask once, and texts that are all longer than every missing value skip that lookup.

Two serial parts now use four threads, while the other cores wait anyway. Seconds on 8 cores, in turns:

| Part | One thread | Four |
|---|---|---|
| The digests of 2 million erasures, on the client | 1.32, 1.12, 1.28 | 0.69, 0.55, 0.41 |
| The lines and hash of 8 million keys, in the fit and again in the store task | 0.60, 0.56, 0.47 | 0.32, 0.29, 0.26 |

The effect on real machines was not measured here. SeaweedFS itself took 9 to 11 ns of processor time for each uploaded byte, or 1 µs a row, and 14 to 16 ns for key files, which it compresses.
The content type `binary/octet-stream` stops that compression, but the key files would then need their full size on disk, so it was not set.

## Not tried

Reading Parquet's own dictionaries decodes as fast (138 against 133 ns a row), and would spare 140 ns of validation and hashing in each pass. But every consumer of a column would have to ignore the entries of excluded rows.
The vocabularies could be uploaded during the encode pass, if the output were claimed before it: 6 s at full size. One thread of each machine builds the lookup table while its workers wait: 1.3 s here.
The cached rows take about 330 bytes each, which the peers do not write, and a third of the processor time is still the system's.
