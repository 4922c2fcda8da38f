# Fetching embedding rows instead of copying the tables

## Problem

In the weekly job every worker kept a copy of all 290M embedding weights. It received and added every changed row,
read the whole copy back at each save, and needed 290 MB from its peers when it joined or after an aborted step. The rows
took the dense gradient's routes, with a task for every frame: 12 ms of processor time a step at 512 workers
([direct-exchange.md](direct-exchange.md)).

Roofline, computed for batch 65,536 and Zipf keys: a step touches about 185,000 distinct rows, or 38,000 with 15% of the samples
running backward. One of 512 workers needs about 1,000 rows, 16 KB. That is well under 1 ms of arithmetic, so frames and Python are the cost.

## Options

Both are built, on the same levels. Processor time in the row tasks and in reading the slice, per worker and step. Single runs on a busy
host, one worker per machine, batch 65,536, the weekly job's tables cut to 100M values, one hidden layer of 32:

| Workers | Samples each | Version 2: fetch | Broadcast | Version 1: fetch | Broadcast |
|---|---|---|---|---|---|
| 16 | 4,096 | 11.0 ms | 7.5 ms | 19.1 ms | 16.1 ms |
| 64 | 1,024 | 6.7 ms | 5.1 ms | 9.2 ms | 8.3 ms |

With 128 samples each, 16 workers spent 3.1 ms when fetching. On 128 one-core machines, with five levels, the same tasks took about 10 ms with their sends,
and 61 KB a step.

**The first guess was wrong:** fetching does not make an ordinary step cheaper at these sizes. Differences are sparse, because most updates do
not move an 8-bit value, whereas a fetched row has all 16 bytes and is merged, split and looked up at every level. Its cost falls
faster with the worker count, so the two should be about equal at 512 workers; that was not measured.

Fetching was chosen for everything else:

| Weekly job, per worker; computed | Broadcast | Fetch |
|---|---|---|
| Compute weights in memory | 310 MB | 20 MB, and the first page of each table |
| Received by a joiner, and at the first start | 300 MB | 10 MB |
| Repaired after an aborted step | Nearly every table chunk | Dense chunks |
| Checksummed at each save | 300 MB | 20 MB |

The broadcast stays for three cases. One computing worker needs every row anyway. A slice above 32,768 samples would have to be read whole and
two steps early. And with four workers on the small-step workload, fetching took 6.7 to 7.7 ms of processor time against 6.0 (busy host), and with 16
workers 9.6 and 9.0 ms against 9.0 and 8.3. So small tables are copied if the workers or a step's keys are few.

## Renumbering

Writing fetched rows to their own positions would have kept the 290 MB and its cache misses. A second index array for the forward pass would have changed
the kernels. Instead the slice's categories become ranks among its distinct keys. The mapping is monotonic, so the gradient's rows stay sorted and
map back with one lookup. It costs 24 microseconds at 128 samples, and 0.6 ms at 4,096.

## Routes

| Group size at 512 workers; computed | Frames up and down | Sequential hops |
|---|---|---|
| 2 | 18 | 18 |
| **3** | **22** | **12** |
| 5 | 30 | 8 |
| 8, as before | 42 | 6 |

A remote frame cost a one-core machine about 0.85 ms, so few frames won; and three members with both arcs are a ring. On 128 one-core machines the
rows were back after 123 ms and the dense differences after 178 ms, so the added hops were not on the critical path. On 64 machines of 8 workers the two were tied: the
last worker had its rows at 152 ms and its differences at 151 ms, and spent 7 ms in the row tasks. So any further gain of the dense path needs fewer
levels here too; groups of 4 would have three between 64 machines instead of four. The other sizes were not timed.

## Not built

- Branch-free merges of the requests. A level costs 1.8 ms at 4,096 samples, of which the merge is 0.5 ms and three lookups 0.5 ms. That is under 1% of a
  step on 16 machines of 2 cores.
- Rows in the dense frames. It would save most of the 22 frames, but ties the rows to the dense routes and waves.

## When rows are fetched, and how they are checked

| Cluster | What travels back | Tables in a worker's memory |
|---|---|---|
| Every worker holds every chunk | All totals | A copy |
| One computing worker, or slices above 49,152 samples that run forward | All changed rows | A copy |
| At most 2^24 table values, with at most 4 computing workers or 4,096 keys a step | All changed rows | A copy |
| Any other | The rows that the worker's next slice needs | Only those rows |

Each request says how many workers need a row. An owner passes the requests on with its totals, and the first replica rounds the same rows and weights each one's checksum by that count.
If no step is recomputed, the owner does so itself. The total must
equal the sum of the checksums of the rows that all workers received. Otherwise the step that has read them is discarded.

| Frame | Payload |
|---|---|
| Rows | The u64 row count, the u64 size of the packed gaps between rows, those gaps, and the packed values. Rows whose differences are all zero are left out. |
| Sums with requests | The u64 size of the sums, the sums as rows, and the requests as rows with one value, their count |
| Fetched rows | The int8 values alone, in the order of the request |

### Checking the weights

| When | Check | On a difference |
|---|---|---|
| A generation starts | Each worker compares every chunk of its copy with the holders' state. | The workers that differ receive those chunks. |
| A save | All workers compare a checksum of the memory that has their dense weights. One worker compares each dense chunk with the state, and all compare their copies of the tables. | The steps since the last save are discarded, because their gradients may be wrong. |
