# Training from an object store

The weekly dataset has about 170 GB, and a small machine has 8 GB of disk. A step reads 4,096 random pages of 1.4 KB from all of it.

| Option | Why not |
|---|---|
| A ranged request for each page | 61,000 requests a second at the goal's pace. It remains the fallback when a cache is too small. |
| Give samples to the machines that cache their pages | 512 machines would get 8 ± 3 pages a step, so the fullest would set the pace, and slices could not follow speed. |
| A shuffle in which each batch position reads one shard sequentially | It changes hashes, correlates samples, and exclusions shift the positions anyway. |
| One sparse file as the cache | One read per request instead of one per shard, but its apparent size is the whole dataset. |
| Cached shards, and pages passed between machines ahead of time | Chosen. It needs no format change, since every page already carries its proof. |

A worker's positions move with its measured speed, so a window has a margin of a quarter of the slice, or 1/128 of the batch. At 512 workers
that is nine times the needed pages, but only 100 KB a step. A window of 48 MiB then lasts about 500 steps, and costs one connection per machine.
These figures are computed. The tests count bytes: four machines read the records from the store exactly once. On one host, steps took 4 to 7% longer than
with the synthetic source, and the first one 0.7 s longer. It has not run on real machines, or on a dataset above 30 MB.

`S3Path` subclasses `Path`, so the readers of datasets and bundles did not change. Its `__fspath__` raises, so an operation that it lacks fails with
a clear error instead of creating a local directory `s3:`. PyArrow was already a dependency; `s3fs` would have added a second client.

An outage must not look like a damaged file. Readers take `OSError` to mean missing or altered, which would give exit code 4, so a failed request
is a `StoreUnavailableError` instead.

**Found by the throttling test:** the AWS client does not retry a read whose error body is longer than the requested range, and reports
"Failed to flush response stream". A chunk file's trailer has 44 bytes. The reader retries that error itself.

**Left:** outputs are staged in `TMPDIR`, so `prepare` needs local room for the whole dataset. A shard has one cached copy, so a machine that is lost
during an outage of the store stalls the job until one of them is back.
