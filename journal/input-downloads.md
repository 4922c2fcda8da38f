# Catching damage in transit with two downloads in all

No hash covers an input, so each range was downloaded until two copies agreed. With two passes and the file's hash, commit d4ffc713 downloaded 34.5 GB for 3.7 GB, and read each upload back.

| Option | Downloads | Verdict |
|---|---|---|
| Confirm each range at once, and keep the file for the second pass | 2 | Needs the encode task on the scan's machine, and disk for the input |
| Compare with the ETag | 1 for each pass | The ETag of a multipart or encrypted object is no known function of its bytes |
| The second pass confirms the first | 2 | Chosen |

A scan returns a CRC-32 for each block of 128 KiB. The encode task compares its own blocks, and downloads those that it did not need. If its own copy was damaged, it downloads that block again.
If the scan's was, the command starts again with immediate confirmation. That is simple, but repeats all the work; repeating one scan was not built.

Damage can also cause a refusal before any encode task runs, such as invalid UTF-8. So every refusal first confirms the scans' blocks.

A file's SHA-256 needs all its bytes in order. One task therefore reads a whole object of up to 512 MiB, through a cache on disk. A larger one keeps its parallel splits,
and the download for its hash confirms them. Unless its parsed rows are cached, that makes three downloads. A tree hash would avoid the third, but `sha256sum` could not check it.

An upload's ETag is a known function, since we choose its parts. If it equals the MD5, the object is not read back.

For four files of 92 MB on SeaweedFS, a proxy counted 2.14 times the input, and no read-back. The excess is planning, mostly the first row group, which the client reads with confirmation.

For eight files it counted 2.064: each file twice, its footer twice more, and the first row group four times more. That gives 2.002 for 1,908 files. Planning could use the scan's
checksums instead of confirming, but would still exceed 2, so it was left. [Copies of late tasks](dask-engine.md#late-tasks) add up to 7%.

## Scoring has one pass

So nothing later confirms its download, and it took each range twice, one request after the other. But a task usually has a whole file, and the ETag of a whole object is a known function of its bytes once the part size is known.

| Source of the part size | Verdict |
|---|---|
| `HEAD` of part 1 | SeaweedFS 4.18 answers with the size of the whole object |
| `GET` of part 1, closed after the headers | Works there, but costs a connection for each file |
| The common sizes that give the ETag's part count | Chosen. It also tells before the download whether a check is possible |

The task downloads the object in six concurrent ranges to a temporary file. If the ETag differs, by damage or under a KMS key, each range is compared with a second download, so a wrong guess costs only time.
A proxy counted 1.07 times a Parquet file of 3 MB, and 1.2 times a CSV file; the rest is the footer and the header. No time was measured.

Each range is still downloaded twice in these cases:

- The model's columns are less than half of the file, so that this is cheaper.
- Several tasks share the file, as from 128 MiB before compression. None of them has all the bytes of the ETag.
- The input is scored in one pass, or its part size is unusual.

## What each transfer checks

| Subject | Behavior |
|---|---|
| Versions | Every read names the ETag that the object had when it was listed. If it is replaced meanwhile, the command exits with code 2. |
| Damage in transit | Each range is downloaded until two copies agree, which doubles the traffic. A dataset's records, and a bundle's model, checkpoints and vocabularies, are downloaded once, and again if they differ from their hash. A gateway's own page counts as an outage, also with status 200. |
| Inputs of `prepare` | A prefix is listed once, and Parquet is read a row group at a time. Each of the two passes downloads an object once, and their checksums are compared; after a difference in the first, the command starts again. An object over 512 MiB may be downloaded a third time, for its SHA-256. A task caches up to 512 MiB in `TMPDIR`. An empty object with a directory's name is ignored. |
| Outputs | Written to `TMPDIR`, which needs room for them, or for a dataset only for the parts of the running tasks. The `export` of a run streams each file of 16 MiB or more without a local copy. They are then uploaded in 8 parts at a time, streamed from disk. An object can have up to 5 TB. A failed upload is aborted. Each object whose ETag is not its MD5 is read back, and uploaded again if it differs. |
| Interrupted output | A dataset's manifest or a bundle's `SHA256SUMS` goes last, so no reader accepts it. Run the command again: it replaces the leftovers, and `prepare` resumes from its last checkpoint. |
| Two writers of one prefix | The command whose upload starts later takes the prefix over, unless it is complete. Each object names its command in the metadata `exactring-writer`. The other exits with code 2. Its delayed requests are refused by `If-Match` and `If-None-Match`; on a store without these conditions they can still damage the output, which readers then refuse. |
| Killed process | It cannot abort its upload. Give the bucket a lifecycle rule with `AbortIncompleteMultipartUpload`. |
