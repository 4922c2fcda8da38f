# The tasks of `prepare` on many machines

[The task graph](prepare-graph.md) ran on any executor, but assumed one disk. Two billion rows are about 2,000 files on 512 workers, whose machines have little free disk.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Intermediate data | Dask futures; files in the output's store | Files. They outlive a worker and a killed client, so the local checkpoint logic applies unchanged. As futures, the shuffle would be 2,000 x 128 Dask keys |
| Their format | The local file; one compressed range for each section | Sections, with a CRC-32 each in a header at the start. A read is two requests, and a mismatch, from damage or a repeated task, starts it again |
| The plan, which lists all files | In each task; `scatter`; a task that the others depend on; scheduler metadata | Metadata, fetched once by each worker, or a shared file above 256 KiB. Copies grow with the square of the files. Scattered data is lost with its worker, and a dependency draws the tasks to one worker. Only the choice was built |
| Shuffle | 16 partitions; 256; two levels | Two levels above 64 scans. With 16, each task reads 2,000 objects while 496 workers wait. With 256 there are a million requests, at a measured 3.7 ms of processor time each. Two levels need about 75,000 |
| Quantile samples | The same | Thinned for each 64 scans. A sample depends only on ranks, so that is exact if the union starts at the highest rank of its parts. The margin of the candidates fell from 32 to 8 samples, or from 840 to 210 MB |
| Vocabulary files, 594 MB | Through the client; uploaded by tasks | Tasks, with the client's writer identity and [its conditional uploads](bugs/new-two-writers-of-one-prefix.md) |
| A silent worker | Dask's limit of 5 minutes; repeat its tasks | Repeat them on idle workers. Each result has its own coroutine, since `gather` would wait for the silent one |
| Another release | Compare versions; hash the source files | The hash, because every release is 0.1.0. The check is pickled by value and runs in each task, so it covers a late joiner and a release without these modules |
| Parsed rows | Cache them on the worker; parse twice | Twice. They would take about 10 GB on each machine |

## Measurements

Store to store on one host with a load of 40 to 55 on 32 cores, so only processor time means anything. 4 million rows of `benchmarks.wide_loans`, one run each,
before the last changes of [prepare-speed](prepare-speed.md). The second column isolates the costs of a file and of an erasure.

| Processor seconds | 4 files, 4,000 erasures | 500 files, 2 million erasures |
|---|---|---|
| Scan | 22.5 | 52.6 |
| Shuffle and fit, in two levels | 23.9 | 104.9 |
| Encode | 15.9 | 87.9 |
| Scheduler, all stages | 1.8 | 10.5 |
| Client's main thread, under a profiler | | 47 |

Scan and encode cost 9.6 µs a row and about 0.2 s a file. The shuffle's cost is nearly all requests. A profiler inflates the client's figure: 12 s of it were two Python loops over
the erasures, and 5 s the parsing of times in listings, which is now `datetime.fromisoformat`.

## What went wrong

- Dask's nanny sets `MALLOC_TRIM_THRESHOLD_`, which also fixes glibc's `mmap` threshold. With that variable a local scan had 4.4 million page faults instead of 0.3, and 26 s of system time instead of 8. Workers now call `mallopt`.
- A `rebuild` into a store checked a job's exclusions in the staged key files, whose parts the tasks had already uploaded. The first test missed it, because its dataset was too small for parts.

## At full size

`phases` in the output of `--json` divides the 204 s that 2 billion rows took on 64 x 8 cores, while one machine's workers were killed every 30 s.

| Phase | Wall, s | Tasks' total / 512, s | Longest task, s | Client's processor time, s |
|---|---|---|---|---|
| Start, listing, footers, exclusions | 11.9 | 0.5 | | 9.4 |
| Scan | 53.0 | 35.7 | 35.1 | 9.6 |
| Resolve and account | 7.1 | | | 6.3 |
| Count | 14.7 | 3.5 | 10.2 | 3.7 |
| Fit | 14.5 | 0.4 | 9.6 | 0.6 |
| Encode | 77.8 | 48.5 | 60.4 | 10.8 |
| Join, store and close | 19.6 | | 5.7 | 10.0 |

While all had tasks, the machines were 85 to 90% busy, at 90 to 125 MB/s each. So the limit is processor time, which the tunnels and the store's servers share, and not the network.
The guess had been that the client explains the miss. The tails were larger: about 55 s in which all but a few machines were idle. One machine was busy in each of them.

One host cannot prepare that input, so the client was profiled with tasks that return shifted copies of one file's result: 1,908 files, 2 million erasures and 18 million keys.
The first version copied the first file, whose cell trees have 20 times as many subtrees as a later one's, and repeated one key sample. It showed 127 s, mostly of no real cause.

The figures below are single runs on a host with a load of 35 to 95. The first five changes were measured together, in separate phases. Their effect on real machines was not measured here.

| Change | Measure | Before | After |
|---|---|---|---|
| Eight footers in a task | Wall time of the plan with 4 workers, s | 9.2 | 2.6 |
| A sort instead of `np.unique`, which hashes | Account, s | 4.4 | 1.7 |
| The bytes of a checkpoint's results outside the JSON | Client during encode, s | 7.2 | 3.7 |
| A vocabulary's task file without its 264 MB of hashes | Longest fit, s | 9.3 | 5.3 |
| Workers delete the shuffle's objects, and upload while the client does | Store, with the change before, s | 10.3 | 4.8 |
| glibc for Arrow's buffers, without `mmap` | Workers' system and user time for 8.4 million rows, s | 19.5, 72.5 | 9.7, 72.9 |
| The levels beside the vocabularies; deletion beside the encode tasks | Not timed; they had taken 2.8 and 2.0 s | | |

For the allocator, jemalloc was 30% slower. `MIMALLOC_PURGE_DELAY` gained as much as glibc, but a worker has loaded Arrow before it meets our code.

### Late tasks

The last quarter of the running tasks get a copy one median duration after the last task has started. With less delay, equal machines would repeat about 6% of the downloads for nothing.
Tracking each task's age was rejected by calculation: a slow machine's old tasks cannot be copied before workers are idle, and its newest one then sets the end anyway.

The copy that loses is no longer cancelled. Dask cannot stop it, and would give the next stage's tasks to its busy worker. Copies, and stages of few tasks, go to the hosts that have finished the most.
Results are unpacked as they arrive, since one late task had postponed that for all later ones.

Sleeping tasks on 8 hosts of 3 workers, of which one host is six times slower; wall time in alternating runs:

| Stage | Without copies, s | With copies, s |
|---|---|---|
| 90 tasks of 1.5 s | 10.1, 11.8, 10.2 | 8.8, 8.7, 8.7 |
| 22 tasks of 0.5 s | 3.6, 3.6, 3.5 | 1.7, 1.7, 1.8 |

## Not done

The rows of a group that two tasks share still pass through the client: by calculation 0.5 GB of 210 at 2,000 tasks. So does the bitmap of 250 MB.
A `rebuild` checks a job's own exclusions on the client. The encode tasks match the exclusions again, which is an eighth of their time.
The client digests 2 million erasures on one thread, in 3 s, and the commit lists the output four times.

## When a task is repeated

Lost or silent worker: Its tasks are repeated, a silent one's after 10 s without progress or three times the median task. A task that kills four workers, or 120 s without a worker, ends the command with code 1.

Slow machine: From 16 workers on, the last quarter of a stage's running tasks get a copy on an idle worker once they are late, and so read their input again. Small stages run on the fastest machines.
