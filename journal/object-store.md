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
with the synthetic source, and the first one 0.7 s longer. The first run on real machines is in [two-billion-rows.md](two-billion-rows.md).

`S3Path` subclasses `Path`, so the readers of datasets and bundles did not change. Its `__fspath__` raises, so an operation that it lacks fails with
a clear error instead of creating a local directory `s3:`. PyArrow was already a dependency; `s3fs` would have added a second client.

An outage must not look like a damaged file. Readers take `OSError` to mean missing or altered, which would give exit code 4, so a failed request
is a `StoreUnavailableError` instead.

**Found by the throttling test:** the AWS client does not retry a read whose error body is longer than the requested range, and reports
"Failed to flush response stream". A chunk file's trailer has 44 bytes. The reader retries that error itself.

**Left:** outputs are staged in `TMPDIR`, so `prepare` needs local room for the whole dataset. A shard has one cached copy, so a machine that is lost
during an outage of the store stalls the job until one of them is back.

## Replacing PyArrow's client

Tests from outside showed that the first choice was wrong. Our own tests had injected faults only into reads.

| Fault | Cause | Now |
|---|---|---|
| A failed upload exited 0 | `copy_files` drops the status of closing | boto3 raises, and aborts the upload |
| No object above 105 GB; memory grew with the file | 10,000 parts of 10 MiB, without backpressure | Parts grow with the file and are streamed |
| Rows of two versions of a source | Ranged reads named no version | `If-Match` with the ETag of the listing |
| A warm start downloaded 47 times the model | A buffer of 1 MiB for each chunk, and whole rows for each tile | One exact read for each band of tiles |

A warm start of a 13.4 MB model on three machines then took 266 requests and read 9 times the model: once for each replica, twice to verify it, and the
bundle's checkpoint twice. That verification grew with the archives, which a warm start does not use. It now checks only the documents and the
model, in one pass that also hashes step 0 for changed vocabularies (`ModelStream`); ranged reads for that hash would have been a second
pass. Each replica still reads its own chunks.

A `VersionId` would let a read go on after a replacement, but needs a versioned bucket and another permission, and listings do not return it.
`s3fs` wraps the same requests in an event loop, and caches listings, which a backup must not do.

Under a policy that is limited to a prefix, HEAD answers 403 for a missing object, and has no body that names a cause. So a refused HEAD is
followed by a listing of one key. Such a policy also hides a table's metadata. Refusing every input with a hidden parent would refuse
`team/raw` too, and accepting it read an Iceberg table's deleted rows. So the files' names, and for Iceberg the Parquet field IDs, decide.

An interrupted bundle is recognized by `bundle.json`, which goes first, without `SHA256SUMS`. A marker object would have needed
`s3:DeleteObject` for every export, and names alone would have overwritten a user's own `model.safetensors`.

Uploading 1 GiB to SeaweedFS on a busy host took 2.3 and 2.7 s with a peak of 111 MB, also for 3 GiB. PyArrow took 1.8 s, and peaked at 480 to 1,250 MB.

## One machine stopped the job

A joiner with a wrong endpoint owned a share of the shards that nobody could fetch. During an outage, a join deleted shards before their new owner had them,
and a restarted worker was not admitted until a step finished, which needed its shards. Without an outage, a joiner would have held up all steps while it downloaded its share.

Ownership by hash is now only a preference. A machine answers with the shards that it has. On a miss the requester asks every machine for its list, and a
previous owner deletes a shard once the new one lists it. Two copies of each shard would also survive a lost machine during an outage, but double the disk space.

A failure to read the store proves nothing by itself. The worker compares itself with up to three peers, three times in alternation, so that throttling or the end of an
outage blames nobody. It does so as a new joiner, and when it needs a shard that no peer has. A machine with expired credentials and a full cache therefore stays.

## Keeping up with large batches

`benchmarks/page_path.py` runs only the data path: 64 machines, batch 1,048,576 at 4 million samples a second, a dataset of 1.1 GB, TLS, and slices from the real work split
with modelled speeds. The host's load average was 50 to 150. A step's wait is that of its slowest worker.

| Version | Wait, as a share of the step | Longest wait | Processor time per machine and step | Received |
|---|---|---|---|---|
| A connection for each machine and window, a frame for each shard, windows restarted on a miss | 43.9, 11.4, 72.9% | 0.5 to 2.1 s | 74, 65, 64 ms | 2.3 to 2.7 MB |
| Kept connections, a frame for each machine, windows widened ahead | 3.9% | 37 ms | 17 ms | 2.3 MB |
| The same, on threads that already run | 0.8, 1.6% | 14, 26 ms | 24, 17 ms | 2.3 MB |

The parts of the second row were not timed alone. `Thread.start` waits until the thread runs, which on a busy host was most of the remaining wait. A step's arithmetic is about 1,170 ms of
processor time for each machine, so the path adds about 2%.

The margin around a slice, from a simulation of the same windows over 800 steps:

| Margin | Steps with a miss | Pages fetched over pages used, 64 workers | With 8 workers on each machine |
|---|---|---|---|
| 1/64 of the batch | 0 | 3.0 | 16.9 |
| 1/128, chosen | 0 | 2.0 | 9.8 |
| 1/256 | 0.7 to 1.4% | 1.7 | 7.5 |

A position is the sum of all shares before it, so it drifts by the same number of samples however small the slice is. Limiting that drift would slow the work split about twelvefold, by our
estimate. Windows that the workers of a machine share would remove the last column, and were not built.
