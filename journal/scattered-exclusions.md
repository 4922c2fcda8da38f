# Exclusions of scattered records

## Problem

An exclusion by value became one item of the job for each index range. One of eight servicers in 7 million rows gave an 81 MB
`job.json`, and two hit the limit of 1,000,000 ranges. Every plan and history held the list, and every step scanned it for
`job_input_hash`. The target was 100 million of 2 billion records, with the hashes of released job files unchanged.

## Options for 100 million

Sizes are computed, not measured.

| Option | Size | Why not |
|---|---|---|
| Ranges | 1.5 GB per worker | |
| Elias-Fano | 79 MB | It must be decoded on each lookup, and grows past a bitmap for dense sets. |
| Roaring | 200 MB | Hardly smaller at 5%, and a kernel cannot call the library. |
| A flag in each record | none | A step's samples would depend on reading pages, and a job cannot rewrite the dataset. |
| Each worker scans the key column | none | Gigabytes of text for every worker. |
| A bitmap, mapped (chosen) | 250 MB per machine | It is large for sets just above the limit. |

Its bytes depend on no compressor, so its hash can enter the dataset and job hashes. It is verified when it is mapped. A later change
on one machine's disk would be caught only by the comparison of the step's sample digest between machines, or by a replay.

## Below the old limit

Lowering the limit would have changed the job and chain hashes of released job files. So up to 1,000,000 ranges are packed
inside the job, and the hashes are computed from a stream of the listed form. That takes 2.4 s once in each process for a million. Keeping the packed ranges in a file
instead would have made `status` and every history check depend on that file.

## Results

The 7 million rows, 766,000 ranges, against commit 38c67b3, with equal job, chain and weights hashes; single runs on a busy host:

| | Before | After |
|---|---|---|
| `job.json` | 80.9 MB | 0.8 MB |
| Peak private memory of a worker | 810 MB | 275 MB |
| `train`, 40 steps | 21.3 s | 11.7 s |

Selecting and hashing a batch of 65,536 from 2 billion records takes 0.10 to 0.16 ms without exclusions, and 0.32 to 0.53 ms with
100 million. The floor is 4,096 cache misses and the hash of 7,000 runs, about 0.2 ms; a weekly step takes over 70. A million ranges were
slower than the bitmap, 1.5 to 1.9 ms, because of the binary search. An index by the high bits, with prefetching, gives 0.6 to 0.7 ms.

A real dataset of 400 million records, 100 million of them excluded: `prepare` took 47 s of processor time, and 48 s without the exclusion but with
a key column. Two workers trained 2.11 to 2.63 million samples/s with the exclusion, and 2.36 to 2.56 without, in three alternating runs.

## What remains

A job's bitmap comes from the coordinator: 128 GB for 512 machines. A machine that needed 36 s for it cost one generation, and the job
then finished. Peers could relay it, as they do plans. The manifest still lists up to a million ranges, because its bytes are the dataset hash.

## The cost of each form, and which keys a job reads

The number of excluded records has no limit, though that of listed values has. One exclusion takes one of three forms,
by its count of separate index ranges. For 2 billion records and a batch of 65,536, on one core of a busy AMD EPYC host
(`python -m benchmarks.exclusions`):

| Ranges | Form | In `job.json` and each plan | Memory | Selecting a step's samples |
|---|---|---|---|---|
| Up to 1,000 | Listed | Up to 0.1 MB | | 0.1 to 0.2 ms |
| 1,000,000 | Packed | 2.2 MB | 56 to 92 MB per worker | 0.6 to 0.7 ms |
| More, such as 100 million | Bitmap | 200 bytes | 250 MB per machine, as a mapped file | 0.5 ms |

Loading the job resolves these to indices, which are what the job hash and the ledger record. For a range of dates or integers, it reads only the blocks

of 4,096 keys whose lowest and highest key allow a match, which are few if the input is ordered or partitioned by that key. So it does for values, if each is an ISO day in a column of dates, or has up to 15 digits after optional letters, like `L-0042`. For other values, and for a range of text, it reads the whole column; so does `rebuild` for a job's values.
