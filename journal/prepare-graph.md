# `prepare` as a graph of tasks

## Problem

Readers 1 to 4 had one sequential reader, whose threads changed shared objects: a sampler, a key counter, a notation finder and a row filter.
A checkpoint stored each object's state. None of that can run on a second machine, and one host needs about four hours for two billion rows.

## Design

The stages are plan, scan, merge, encode and commit. A task is a top-level function. It returns a small summary, and leaves its bulk data in one file that ends with its own index.
A rename publishes that file, so a repeated task may replace it while another reads it.

| Question | Options | Choice |
|---|---|---|
| A plan needs evidence from all rows | A pass for evidence before the scan; or scan with a guess and repeat what it got wrong | The guess. A second parse costs 2.2 to 2.6 µs a row, as `--no-row-cache` had shown. A task's identity is a hash of its part of the plan, so the runner finds unaffected scans by itself |
| Resuming | Object states; or the results of tasks | Results, by that same hash. A resumed command repeats its own steps and gets the stored results. They are JSON, because `rebuild` must not unpickle |
| Local executor | Processes or threads | Threads. A process takes 1.2 s and 200 MB for its imports. Processes were tested for equal results, but not timed; they would remove the limit of the interpreter lock |
| One compressed file is one split | Stage it uncompressed; or let a task use idle threads | Idle threads. The price: such a file resumes only between passes |
| Quantile samples | A sampler in each task; or candidates above a rank | Candidates. A sampler takes 0.65 MB a column in each task. The union shows whether the rank was low enough; if not, as for a column that only recent rows have, those tasks sample again from their cached rows |
| Keys of `--preprocessing` | A mask of embedding rows from each task; or count all keys | Count all, with those of excluded rows as further columns. Scans keep no state for the parent, and the exact counts [fixed the fill checks](bugs/estimated-key-counts.md) |

With small splits, the graph gives the same levels, vocabularies and records as reader 4 (`tests/ingest/test_task_graph.py`).

## Speed

I expected the intermediate files to be the cost. It was the interpreter lock: every call into Arrow, NumPy or a kernel must win it back.
The first complete version was 1.7 to 1.9 times slower than d4ffc713 on the larger inputs, with at most a third more processor time on CSV.

| Change | Gain by itself, in single runs |
|---|---|
| Cell hashes and notation evidence by stacks of columns | They had been up to 80% and 41% of a scan's stack samples |
| 4 groups of numeric columns instead of 16, and one call for each read | Fitting levels: 0.64 to 0.19 s; 2.4 to 1.5 s for 400 columns |
| A vocabulary task opens each file of totals once | 1.9 to 1.0 s for 100 columns |
| Four times as many keys in a summing task | 0.93 to 0.32 s |
| At most 12 of 16 threads run tasks that read for themselves | 12M rows: 2,497 to 2,230 MiB, in 9.4 and 9.1 s. With 8 it is 1,551 MiB, but 11.6 s |

These did not lower the memory enough:

- A quarter of the pending keys: 2,048 MiB, and 15.3 s.
- Releasing Arrow's free pages after each row group: 1,869 MiB in one run, but 2,041 to 2,116 in three more, as without it. Reverted.
- `MIMALLOC_PURGE_DELAY=0`: about 2,300 to 1,595 MiB on 3M rows, but 7.9 s instead of about 4. So the excess is what the allocator keeps for each thread.

The command with 16 workers on the inputs of `benchmarks.prepare`, alternately, three runs each. The host had 32 cores and a load of 25 to 70, so small differences mean little.

| Input | d4ffc713, s | Reader 5, s | Median peak MiB |
|---|---|---|---|
| CSV, 20,000 rows | 3.32, 3.30, 2.38 | 2.40, 2.89, 2.62 | 364, 328 |
| Parquet, 20,000 | 2.06, 2.71, 2.07 | 2.22, 3.03, 2.74 | 509, 490 |
| CSV, 1M | 4.22, 4.48, 4.22 | 4.32, 4.52, 4.61 | 1,111, 1,067 |
| 50 CSV files, 0.5M | 7.10, 6.62, 6.19 | 8.06, 7.31, 6.49 | 824, 811 |
| Parquet, 500 columns, 0.1M | 6.93, 6.36, 6.97 | 6.13, 7.18, 7.08 | 2,465, 2,406 |
| Parquet, 3M | 10.47, 5.94, 8.35 | 8.66, 6.14, 6.08 | 1,531, 1,536 |
| Parquet, 12M (that file four times) | 9.60, 9.77, 8.75 | 11.52, 10.01, 10.04 | 1,600, 2,048 |

So the goal of no loss is missed: most medians are 2 to 10% higher, that of the small Parquet file 32%, and a large Parquet input needs 28% more memory.
Its 1 µs more processor time a row is about the cost of the [cell hashes](cell-hashes.md), which every dataset now has.
One row is scored as fast as before (0.97 to 1.24 ms, against 0.92 to 1.37). Two rows take 2.3 to 4.3 ms, against 2.0 to 3.5.

## Before tasks run on other machines

Task files are local paths. The check for duplicate files runs on the client, each task receives the whole plan, and the shuffle has 16 partitions.

## How often the input is read

| Read | When |
|---|---|
| Parsing | Once. Types and notations come from the first rows, and the tasks that a later cell proves wrong are repeated |
| Parsing again | If the parsed rows, 4 bytes per feature, exceed a quarter of the memory or half of the free disk space |
| Hashing the files | In the background |
| Counting rows | For each CSV file or range but the last |
| Hashing the ignored columns | If any record is excluded |
