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

## Not done

The rows of a group that two tasks share still pass through the client: by calculation 0.5 GB of 210 at 2,000 tasks. So does the bitmap of 250 MB.
A `rebuild` checks a job's own exclusions on the client. Stages run one after another, although the numeric fit could overlap the shuffle.
