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
Values and text ranges still read the whole column, because a variant of a key may be in any block.
