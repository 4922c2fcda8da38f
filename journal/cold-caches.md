# Starting a job before its data has arrived

## The first steps

On 64 machines, step 1 needed 1.9 MB for each but waited 38 s for their whole shares. On 16, whose caches overflow, it waited 123 s.

| Option | Why not |
|---|---|
| Download the shards of step 1 first | Its 4,096 blocks touch 86% of the 2,048 shards |
| Always read an uncached page from the store | A request costs 2.2 to 3.2 ms of processor time in boto3. At batch 65,536, a window of 64 steps would cost more than the shards |
| The same, only while that is cheap | Chosen |

A request counts as 256 KiB, and all workers together may spend half of the uncached bytes on one window. So a small dataset is still read once. A damaged shard is listed as cached, so its owner still repairs it.

`benchmarks.page_path DATASET --machines 2 --batch 32768 --block-size 512 --rate 72000 --steps 5 --store-rate 30e6`, on 16.8 million records and a busy host:

| | First step, s | All waits of 45 steps, s |
|---|---|---|
| Waiting for shards | 2.0, 1.9, 1.8 | 13.7, 13.5, 13.5 |
| Direct reads | 1.0, 1.4 | 2.5, 4.5 |

Seven more runs ended before their first step, because the test store did not start or refused the upload. With two machines, step 1 touches only 64 shards, so the later steps wait. The benchmark has no arithmetic, with which the requests
would compete for the GIL. Signing requests without boto3's client took 0.9 to 1.1 ms. It was not built, because it needs its own retries and credentials.

A machine also downloaded the index of up to 32 MiB once more to store it. It now stores the bytes that it has verified.

## Intervals of a replay

An interval uses a page about once, so a cache gains it nothing. It now requests the next step's pages while it computes. The choice between intervals and a ring charges 2.5 ms for each block, instead
of always taking the ring for a dataset in a store. This was not timed.

## A job's range of keys

Excluding one week by `opened` read every record's key in the coordinator.

| Option | Why not |
|---|---|
| Read each distinct block once, by its hash | With 0.1% erasures, a block has four empty lines, so all differ |
| Let the workers match | The job hash needs the result before any worker joins |
| Bounds in a file beside the dataset | They decide which records train, so the dataset hash must cover them |
| The lowest and highest key in each index entry | Chosen: 16 bytes for 4,096 records |

Computed for seven days of 2 billion ordered records, that leaves an index of 27 MB and 110 MB of keys, instead of 22 GB. The job also counts the labels of those records, 0.7 GB, now on eight threads.
On a dataset of that shape, a proxy counted 0.96 GB of keys and records.

Values at first read the whole column, because a variant of a key may be in any block. But the variants of `L-007` all have its number, unless they are days or times with those digits.
So the bounds now cover padded and prefixed numbers, and such a value reads the blocks of its number, its month and its day. A test compares that with the whole column.
Other values, unordered keys and text ranges still read everything. So does `rebuild`, which has only the values' digests.

## The files of a job

At the week's shape, the coordinator downloaded the bitmap of 250 MB four times and the vocabularies once, each with confirmation, although hashes cover them: 3.2 GB by calculation. Each machine downloaded the bitmap twice.
The proxy now counts each once. A dataset in a store also has the bitmap compressed, to 4.3 MB, so 64 machines download 0.3 GB instead of 16. Replacing the raw file would have changed every reader; the copy is optional and verified by the same hash.

The coordinator still needs 13.5 s until it listens, on a busy host with a local store: 2 s of imports, 2.3 s for the keys, 2.4 s for the labels and 3.7 s to store the files. Storing them on four threads showed no gain in one
run at a higher load. So a first step within 15 s is out of reach while the job hash needs the labels' counts, and the vocabularies are copied before the start.

## The replay of the week

A job of 1,250 steps has two intervals by default. More archives would allow 16 side by side, on 16 x 8 cores. These are estimates from the step of 0.43 s on 64 machines; neither was run.

| | A step | Replay | Other cost |
|---|---|---|---|
| One ring | 0.8 to 1.0 s | 17 to 21 minutes | 10 GB of cache on each machine |
| 16 intervals | 20 s, for 8,192 requests at blocks of 256 | 26 minutes | 14 more checkpoints, or 34 GB: 3.5 minutes at 160 MB/s in the export, in `verify` and again before the replay |

So the ring stays the default, and so does the archive interval. But the ring needs its whole share cached: with blocks of 16, 5% uncached would cost 1.5 s of requests in each step, and the default cache is half of the free disk.
The rest of a share therefore stays in memory, up to a third of it. Taking more of the disk would have competed with the saves.

## The audit at full size, before it ran

The audit had run only with 4 million rows. Its code was read for what changes at 2 billion, and those paths were run with 8 million rows, four machines and Dask. 1.1 million erasures forced the bitmap, which starts at a million ranges,
and patched constants forced its compressed copy and shards in memory. The verdict was `complete`, and no bug was found.

| Worry | Finding |
|---|---|
| `rebuild` sends the bitmap of 250 MB with each task | It is pickled once for each of three stages. Each Dask process keeps two copies |
| `rebuild` is slower than `prepare` | 54 s of scanning and encoding against 50, in one run each |
| Its client reads all keys for the job's excluded week | The bounds of the blocks apply to a stored range too |
| A share of up to 15 GB does not fit | It fits half of 22 GB of disk and a third of the available memory, narrowly if idle Dask workers keep their 6 to 9 GB. A few shards too many cost a request each in four steps |
| Second copies fill the disk | A cache above a quarter of the free space makes none |
| Saves and spare copies slow the replay | Computed: about 4% of the links' time. They stay, since they bound what a failure costs |

`benchmarks.whole_week` now runs `verify` during `rebuild`, which saves the download of 7 GB, by calculation 45 s. The replay still verifies the bundle again before its first step, since it may have been replaced.
