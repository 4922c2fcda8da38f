# The whole job on two billion rows

Every large run had used the synthetic source, and `prepare` had seen 20 million rows. The times of the one complete run are in
[superseded-measurements.md](superseded-measurements.md#two-billion-rows-from-the-store-to-a-signed-replay). It ended with these hashes, in training and in the replay:

| Hash | Value |
|---|---|
| Dataset | `ccea139daa209c7c2dd67a21c105d3b97df43254052d75358ed1a1c0acbb3fa1` |
| Weights | `e62a4970d051e16bdbef1801167702fae7b464d36774414c13df52603ccefb7e` |
| Chain | `38e3320e4b71f59a7388ab2638d7c1198684f18b2fce21dd1c89502ef7210cfb` |

## Sizing

The store's machine had 25.5 GB of free disk, and the chain had 50 minutes and 30 core-hours.

| Choice | Alternatives |
|---|---|
| Records of 8 bytes: four numbers, two categories and the label, 20 GB with their hash paths | 10 bytes halve the records of a page, and need 29 GB |
| A key of one letter, 3.8 GB | Excluding only in `prepare` needs no key file, but would not run a job's exclusion at this size |
| Layers of 512 and 256: 43 ms for a machine's slice | 1,024 and 512 took 93 ms, which would not have fitted twice |
| Batch 1,048,576 | 40,000 steps of 65,536 would have waited for the network 16 times as often |
| Replay on a ring | Parallel intervals need the whole dataset on each machine |

## What broke

We expected overflows at 2^31 and growing memory. A rehearsal with 2.2 billion rows of one feature had neither: `prepare` peaked at 824 MiB. The final data cursor of the real run is 2,938,744,290.

| Fault | Found by | Cause | Now |
|---|---|---|---|
| The stream generator did not run | Its first use | The reader had begun to call `nbytes`, and no test ran the generator | A test compares its dataset with that of the same table |
| A coordinator spent 47 ns on each key before it listened | 30 million rows | One thread read, split and matched the key column | Up to 8 threads match blocks; 11 ns a key remain on the reading thread |
| The first generation ended with "all workers waited for each other" | The rehearsal | Downloading 550 MB of bitmaps was a wait for peers without progress | Each part counts as progress. In the real run the download took about 40 s, and no generation ended |
| A joiner's download of the bitmaps counted as a stalled disk | Reading that code | It ran inside a watched disk operation | It runs before it |
| A failed upload deleted the staged dataset | The first real attempt, after 10 minutes | `StoreUnavailableError` is no `OSError`, so the checkpoint was not kept | `prepare` resumes |

That upload failed through our set-up: SeaweedFS lets a volume grow to three times `volumeSizeLimitMB` under a fast upload, and filled the smaller of two disks. The fix
would not have saved this attempt, since a table in memory has no checkpoints. The second attempt used one disk.

The threads for the key column did not give the 22 s that we computed: the coordinator needed 93 s until it listened. We did not profile it there. One stream from a store that decompresses
its chunks is the likely limit. Keeping the resolved bitmap in the run directory would at least spare a restarted coordinator.

The three power losses left 108 damaged shard files, which are never synced. Their machines detected and fetched them again.

## Left

- A step took 141 ms for 43 ms of arithmetic, and 185 ms with 48 workers. We did not profile the rest. Each worker selects the whole batch's samples past two bitmaps, twice.
- While the bitmaps are downloaded, `status` says `starting` without a reason.
- The 40,000 steps of 65,536, the 51 features and the weekly model have not run from a store.

## Many small CSV files

Commit 38c67b3 took 20 to 45% longer than 2dec89c for 100 files of 10,000 rows. On three idle cores, five alternating pairs gave 10.7 s (7.7-11.7) for commit 71e8c0d and
9.6 s (8.7-9.9) for 2dec89c, with no more processor time: 16.1 s against 17.2 s. No single cause stood out. Each file costs about 3 ms each for its header, its
summary columns, its footer and its decimal mark, and is cut into two chunks. A command that lasts over 4 s also writes checkpoints, at about 0.3 s each.
Twice as many tasks in flight (9.8, 7.9 s), no checkpoint (8.5, 8.3 s) and one chunk for each file (8.6, 9.4 s) were all within the noise of the unchanged code (7.7, 9.6 s), so we changed nothing.

## A race in probation

While testing the joiner's download, the fault test for too few file descriptors failed once with "its disk failed: Too many open files". The check opened descriptors until none was left, and
the history thread needed one at that moment. It now compares the limit with the count of open ones, and the unchanged test passed 12 times in a row. It no longer notices a full system-wide file table; heartbeats report that.
