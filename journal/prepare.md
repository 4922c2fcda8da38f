# The speed of `prepare`

The sections up to "Memory" describe release 0.1.0. "Second design" and "Past the row cache" describe today's code.

## Problem

The target is 1 million rows of 50 columns a second on 16 cores, with flat memory. `prepare` reads
its input twice: once to fit levels and vocabularies, once to encode. The work is about 5 us of CPU
a row for Parquet and 10 us for CSV, so the roofline on 16 cores is 3 and 1.6 million rows a second.

## The wrong guess: threads are free because Arrow releases the GIL

The first version gave each thread a chunk of 65,536 rows. It kept only 3 to 4 of 16 cores busy. No
single call was slow. But each of about 2,700 Arrow and NumPy calls per chunk had to get the GIL back,
and the process made 45,000 to 90,000 voluntary context switches per million rows.

`benchmarks/prepare.py`: 40 numeric and 10 Zipf-skewed string columns, 16 of the 32 virtual cores of
an otherwise idle AMD EPYC machine, start-up and fsync included. Rows a second, median and range of
three alternating runs:

| Version | Parquet, 8M rows | CSV, 8M rows | Peak MiB |
|---|---|---|---|
| A chunk per thread | 331k (321-341) | 209k (206-213) | 2,044 and 2,324 |
| Three long chunks, a task per column; CSV block ends found from the tail | 700k (662-781) | 351k (343-389) | 1,778 and 1,225 |

A second comparison, after halving the calls per column and doubling chunks and CSV blocks:

| Input | Before | After | Peak MiB after |
|---|---|---|---|
| Parquet, 2M rows | 450k (344-483) | 637k (612-682) | 1,888 |
| Parquet, 20M rows | 766k (732-867) | **1,396k** (1,353-1,473) | 2,503 |
| CSV, 1M rows | 238k (237-251) | 381k (380-385) | 1,614 |
| CSV, 10M rows | 375k (363-377) | **899k** (881-915) | 1,896 |

Parquet meets the target on large inputs. **CSV misses it by 10%.** Small inputs pay about 1.7 s of
start-up and final sorting. Compressed CSV is decompressed by one thread, and was not timed.

Single changes, timed once each on a shared host, so only the large effects count:

| Change | Effect |
|---|---|
| Scan for a CSV block's end from a closing quote near its tail | 0.58 to 0.02 ns a byte, in the one sequential thread |
| Sampler as one kernel, no copies of null-free columns | Parquet: 27,000 to 13,000 switches per million rows |
| Chunks of 2^24 cells, not 2^23 | 13,000 to 7,000, for 200 MiB |
| CSV blocks of 2, 4, 8 MiB | 7.4, 5.9, 6.8 s for 3M rows; 4 kept |
| jemalloc or the system allocator for Arrow | No faster; the system one peaked at 3.1 GiB on CSV |
| Level search by gathers, or by two 16-way comparisons | No gain above the noise over the unrolled binary search |

## Memory

The peak is not quite flat: ten times the rows cost 17% more for CSV and 33% more for Parquet. It
levels off. At 2, 10 and 50 million Parquet rows the process peaked at 1,813, 2,333 and 2,538 MiB,
while Arrow's live allocations peaked at 452, 519 and 534 MiB. The rest is probably memory that the
allocator keeps for each thread: with jemalloc, 3 million rows took 999 MiB instead of 1,725.

Key counts spill to 256 hash partitions. A column of unique strings in one Parquet row group peaked
at 786 MiB with 4 million rows and 858 MiB with 40 million, on 4 workers.

## Second design

### Roofline

Microseconds of CPU per row of 50 columns, from sampling profiles of 4M rows on a shared Zen 5 host:

| Work | Parquet | CSV |
|---|---|---|
| Read, and decode or split into cells (Arrow) | 1.2 | 2.7 |
| Cells to float32 | 0.7 | 1.6 |
| Keys: encode, canonicalize, count, look up | 1.2 | 1.2 |
| Sample and sort for quantiles; find levels | 0.3 | 0.3 |
| Cache the parsed rows; pack, hash and write | 0.4 | 0.4 |
| Sum, and rows/s on 16 cores | 3.8; 4.2M | 6.2; 2.6M |

Imports take another 0.65 to 0.95 s, most of it Numba's. So a process cannot prepare 1M rows in a
second, and its roofline is about 1.7M rows/s at 2M Parquet rows and 0.9M at 1M CSV rows.

### What changed

- Each thread takes a whole chunk: 8 MiB of CSV or 2^21 Parquet cells. That failed the first time
  because of the calls per column. Now columns of one type and the same missing values are stacked
  and parsed as one array. If the stack fails, each column is parsed alone, which gives the message.
- The first pass parses everything and caches it in files, so the last pass does not read the input.
- One counter and one hash table serve the keys of all columns. A partition of counts that is too
  large is partitioned again, so no merge sees much more than 2^18 keys, or one chunk's.
- Reading runs ahead across files, and a file's notation is detected on a worker, at its first use.

### Result

`benchmarks/prepare.py` on 16 of the 32 cores of an otherwise idle AMD EPYC virtual machine, without
SciPy and pandas. Thousands of rows a second in three alternating runs; all hashes are equal. The first
four rows are from before the last change to type inference.

| Case | 0.1.0 | Now | Peak MiB, 0.1.0 | Peak MiB, now |
|---|---|---|---|---|
| Parquet, 2M rows | 589, 479, 425 | 628, 818, 595, **missed** | 1,868-1,933 | 1,719-1,808 |
| Parquet, 20M | 1,316, 1,285, 1,107 | 1,703, 1,946, 1,548 | 2,402-2,465 | 1,979-2,127 |
| CSV, 1M | 306, 301, 266 | 402, 481, 320, **missed** | 1,474-1,586 | 1,472-1,540 |
| CSV, 10M | 737, 831, 657 | 1,112, 1,004, 1,045 | 1,862-1,970 | 1,603-1,638 |
| 100 CSV files, 1M | 70, 60, 67 | 261, 257, 254 | 626-652 | 886-948 |
| 100 Parquet files, 1M | 102, 104, 105 | 371, 430, 327 | 657-668 | 830-856 |
| One row group, 4M | 963, 926, 891 | 1,099, 1,197, 1,164 | 2,079-2,184 | 1,724-1,900 |
| Four columns of 1M keys, 2M | 286, 271, 263 | 311, 349, 282 | 2,581-2,874 | 1,829-1,905 |
| CSV with dates and amounts, 1M | 219, 182, 197 | 263, 307, 220 | 1,843-1,897 | 1,601-1,650 |
| 500 columns, CSV, 200,000 | 17, 14, 17 | 34, 39, 33 | 1,803-1,861 | 1,691-1,738 |
| 500 columns, Parquet, 200,000 | 20, 19, 20 | 37, 41, 32 | 2,092-2,111 | 2,066-2,099 |
| gzip CSV, 1M | 155, 143, 146 | 277, 313, 235 | 1,286-1,332 | 763-804 |
| Python API on a table, 4M, no imports | 1,153, 1,181, 1,108 | 1,419, 1,858, 1,569 | 3,079-3,111 | 3,137-3,160 |

On 16 Zen 5 cores that tests and training runs used too (load 7 to 14), the first four cases went from
283-306, 697-771, 146-172 and 432-433 to 497-521, 1,079-1,128, 264-324 and 694-758. One run of 0.1.0 on
10M CSV rows hit the timeout of its round.

260 generated inputs, with varied types, spellings, options, splits and planted errors, gave the same
files and warnings (176) or the same message (84) as 0.1.0, also with tiny chunks and without the cache.

### Single changes

One or two runs each, so only large effects count. 8M rows on the idle machine, unless stated.

| Change | Effect |
|---|---|
| Row cache against a second read | Last pass: Parquet 3.0 to 1.4 s, CSV 4.6 to 2.6 s |
| CSV blocks of 2, 4, 8, 16 MiB | First pass 20.8, 10.2, 4.3, 3.6 s; peak 818, 988, 1,564, 2,738 MiB |
| Parquet chunks of 2^19, 2^20, 2^21 cells | First pass 8.7, 5.9, 3.5 s; peak 1,402, 1,582, 2,115 MiB |
| Fewer calls per chunk: one `writev`, fused key kernels, labels in Python, sealing 8 MiB at a time | CSV, last pass: 0.33 to 0.16-0.20 s per million rows. First pass: no gain (0.55 to 0.52-0.61), on a noisier machine |
| Level search: binary, step by step over a tile, two 16-way loops, two vector comparisons | 16.8, 12.1, 21.6, **4.5** ns a value on a busy Zen 5 core; 6.7, 5.9, 12.8, **2.7** compiled for AVX2 |
| UTF-8 checked per block, not per cell | The check was 19% of the samples for CSV; the gain was not timed by itself |
| Garbage collector off during imports, then `gc.freeze` | Start and exit: 1.73-2.22 to 1.50-1.62 s on a busy host |
| SciPy hidden from Numba | Then 1.36-1.44 s. pandas is hidden from PyArrow too; `sys.modules["pandas"] = None` crashes it |
| One pattern match for a column of plain numbers | Not timed by itself |
| System allocator; jemalloc | No faster. CSV peak from 1M to 8M rows: 1,996 to 4,895 MiB; 1,482 to 1,686 |
| Releasing the pool after each merge; no huge pages; both | 16 workers on 4 cores, 2M to 12M rows: 1,291 to 1,578; 1,246 to 1,509; 1,092 to 1,391 MiB, against 1,620 to 1,757. Lower, not flatter; dropped |

The wrong guess was that stacking would make the GIL irrelevant. The block sizes show a cost of 12 to
14 ms per chunk in the first pass, whatever its size. Alone, a thread spends 4 ms on the same calls. So
chunks are four times larger than the caches would like, and the passes keep 7 to 12 cores busy.

The cache stops at a quarter of the memory, which is about 140M rows on 128 GB. Writing and reading 220
bytes a row on a disk of 125 MB/s would cap `prepare` at 0.3M rows/s; that is arithmetic, not a
measurement. Larger inputs are read twice. Before the calls were reduced, that gave 0.7M CSV rows/s
and 1.0M Parquet rows/s at 8M rows, start-up included. So **such inputs gain little over 0.1.0**: on 6
cores of a busy host, 5M Parquet rows without the cache gave 272k (with compilation), 562k and 477k
rows/s against 468k, 470k and 472k. The final code was not timed that way on 16 cores.

### Memory now

Live data is bounded by design: two windows of `workers + 1` chunks, the samples, one merge per
thread and the vocabularies. Arrow's live peak was 432 MiB at 2M rows and 485 MiB at 12M. The resident
peak is three to four times that, because of the allocator, and is **not quite flat**: ten times the
rows add 4 to 10% for CSV and 12 to 18% for Parquet, against 21 to 28% and 24 to 32% in 0.1.0.

## Past the row cache

### Problem

Two billion rows do not fit the cache, so they are parsed twice, for twenty minutes or more; a kill lost all of that. The target is 1.5M rows/s on 16
cores, which allows 10.7 us of CPU a row. CSV took 11 to 12 us, and so could not reach it with any scheduling.

### What changed

- **One pass over a CSV block** splits it and converts its plain numbers: up to 15 digits over a power of ten round once, as Arrow's do. The first 32 KiB of a
  file are still read as text, with every check, and decide which columns qualify. An unusual cell makes its column text in that block; an unusual line leaves
  the block to Arrow. Splitting costs 0.96 us a row. Copying the texts column by column cost 0.54 us, so it now goes by tiles of 64 rows; that was not timed alone.
- **Workers decode Parquet row groups** of up to three chunks, and write the records at their offsets. The reading thread's CPU time for 8M rows fell from 2.1 to 0.8 s.
- **Checkpoints.** The pool drains, and each accumulator is written with the reader's cursor. Files only grow, so their sizes restore them.

| Other design | Why not |
|---|---|
| The row cache as the checkpoint | 220 bytes a row is 440 GB |
| Skip only the last pass's writes, and parse everything again | Saves a tenth of the work |
| A checkpoint for each input file | One file may be the whole input |
| Parse only the sampled numbers in the first pass | A bad cell or a late code would show only in the last pass |

A test that interrupts every second checkpoint never finished at first: a late code restarts the first pass, and that deleted the checkpoint with the
survey's result. The restart is now a checkpoint itself.

### Result

`python -m benchmarks.prepare --no-row-cache`, 16 workers, three alternating runs, start-up included. The host's 32 cores had a load of 66 to 108, so **the wall
times say nothing about the target**; the last column is the bound that the CPU time gives on 16 cores. All hashes are equal.

| Input | CPU s, 38c67b3 | CPU s, now | Wall s, 38c67b3 | Wall s, now | Peak MiB, now | Bound, rows/s |
|---|---|---|---|---|---|---|
| CSV, 6M rows | 68.0, 65.3, 72.2 | 44.1, 50.4, 46.7 | 18.4, 18.0, 23.4 | 20.7, 19.2, 23.0 | 1,571-1,723 | 1.4M, now 2.1M |
| Parquet, 8M rows | 42.7, 51.0, 51.7 | 46.8, 58.5, 46.0 | 13.1, 12.2, 21.3 | 12.0, 14.7, 13.6 | 2,473-2,761 | 2.5M, now 2.7M |

So Parquet gained no CPU time, and needs up to 14% more memory. 50 CSV files of 10,000 rows took 4.8 to 5.6 s of CPU against 4.4 to 5.7, and **20 to 45% more wall time**, with 4
workers on that host: each file now also pays for its sample and for the search for summary rows.

`benchmarks.prepare_stream` with its six columns ran at 1.7M rows/s on the same busy host, with 0.92 us of CPU a row, and peaked at 1,191 MiB for 20M rows and 1,375 MiB for 100M.

## Large CSV files wait for the GIL

On 16 cores, 30M Parquet rows reach 1.6M rows/s without the row cache, but 12M CSV rows (4.5 GB) only 0.64M, with five cores busy. In a profile, the reading thread
spent 8 of 16 s reading, cutting blocks and searching for totals. The wrong guess was that this serial work is the limit.

| Change, without the row cache; one run each, on a host whose speed drifted | Seconds in three series | Peak |
|---|---|---|
| None | 29.9; 32.9; 37.0 | 1.6 GiB |
| A thread that reads ahead | 25.9; 29.5; 46.5 | 1.8 GiB |
| That, and another thread that cuts the blocks | 30.5; 29.1; not run | 1.9 GiB |
| The reading thread, and blocks of 16 MiB instead of 8 | Third series: 25.0 | 2.4 GiB |
| The same with 32 MiB | Third series: 18.5; 13.5 at another time | 3.7 GiB |

The unchanged code had taken 18 to 20 s minutes earlier, with the same processor time. Samples of the GIL's holder show about 11 ms for each block, spread over dozens of lines, none above 6%.
So the time goes into handing the GIL over, whose cost depends on how fast an idle virtual core wakes. Only fewer, larger blocks help, and 32 MiB still miss 1.5M rows/s at more than twice the memory.
Nothing was kept. Parsing in processes, each with its own GIL, is the remaining design.

## Next

- Without the cache, the first pass parses every number, although the quantiles need only a sample.
- Processes instead of threads would remove the 12 ms per chunk, and allow smaller chunks.
- Loading cached kernels makes Numba import its compiler's registries, about 0.3 s.
- A chunk never spans files, so files of 10,000 rows pay the cost per chunk two to four times as often.
- One thread inflates gzip, at about 0.55M rows/s, and one thread sorts each vocabulary.
