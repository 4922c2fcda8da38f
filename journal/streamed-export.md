# Streaming a bundle

## Problem

With 300M parameters, `export` took 52 s, `verify` 32 s and loading the model 21 s on four busy cores. The export ends the week, so every machine waits for it.
Reading the code showed serial passes over the same bytes: fetch 64 chunks, write them, read them for the model file, hash the files, verify them, upload each file, and compute its MD5.
From 64 machines, each holder has about one chunk of such a window, so nearly each of the 4,600 chunks of a checkpoint had its own TLS handshake. Every read from a store was made twice.

## Roofline

`SHA256SUMS` has the plain SHA-256 of each file, so each file passes through one core of one host: about 1.5 s for a checkpoint of 2.4 GB, at the 1.6 GB/s that a profile showed.
That host receives each checkpoint once, and sends it, the model (1.2 GB) and the vocabularies (0.6 GB). Below about 2 GB/s, its outgoing link or its disk is the limit.

## Options

| Option | Verdict |
|---|---|
| Workers upload their chunks as parts | Not built. The exporter must still receive every byte to hash the file. A part is 5 MB of consecutive chunks, which no worker holds, and workers would need write access |
| Tree hashes in `SHA256SUMS` | Not built. `sha256sum -c` would no longer check a bundle |
| One pass: four windows in flight on reused connections, with the checks, the file hash, the model file and the uploads on other threads | Chosen |
| Claim the prefix, then upload whole objects | Not built. A failed export would have disturbed another writer, and the claim's file is known only at the end |
| Upload parts at once, but complete them only after the claim | Chosen. Parts are invisible, so the protocol for two writers is unchanged, and a refused bundle leaves no object |

The stream passes through `check_checkpoint`, the function that `verify` uses, so the bundle is still checked before it is named. It is no longer read back from the page cache.
A part is confirmed by its ETag, and sent again while it is in memory. Where ETags are no MD5, as under a KMS key, it is read back.
A lost archive is recomputed from the run's previous one, since the bundle's copy is no longer local.

A hashed file is downloaded once, in six concurrent ranges. Only a mismatch repeats the read with confirmed downloads, so damage in transit is still never reported as an altered bundle.

In a profile of loading 49M parameters, filling the vocabularies' hash table took 41%, more than all the work on the weights. The two now run at the same time.

## Results

On a local disk and 8 cores of a busy host, `export` took 6.7, 5.3 and 5.8 s against 15.9 and 15.2, and `verify` 5.2, 4.2 and 3.7 s against 4.9 and 5.3: 2.7x and 1.2x. Loading gained 1.1x, against a target of 2x each.
[one-host-targets](one-host-targets.md) has later runs on an idle host.
The changes were timed together. The upload to a store was tested for its byte counts, but not timed.

The guess that the double download and the serial checks explained all three was wrong for a local bundle. The floor of `verify` is the imports, and one SHA-256 of the checkpoint.
A cold profile of loading had 3.7 s of imports, 2.4 s for reading and splitting the vocabularies, and 5.1 s for building their one hash table of 18 million keys on one thread; the weights' 3.0 s overlap those.

## Loading the vocabularies

The general table hashed each line again, and copied it into a record. But a stored line is already a hash of 32 digits. It is now decoded to two words, straight from the verified file, and each column has its own slots,
so the thread that read a file also fills its part. The floor is the largest column: one read and one SHA-256 of 264 MB.

| In alternating runs, on 8 cores of a busy host | Before | After |
|---|---|---|
| The weekly job's 18 million keys alone | 6.2, 3.5, 2.9 s | 1.1, 1.3, 0.7 s |
| `load_model` of 47M parameters and 3 million keys, against d4ffc713 | 0.93, 1.19, 1.69 s; 750 MB | 0.60, 0.66, 0.67 s; 520 MB |
| Importing `exactring.api` before that, against d4ffc713 | 2.1, 2.4, 2.5 s | 3.2, 3.4, 3.0 s |

The weights now set the time, and their floor is the SHA-256 of the model file. Rounding them on three threads showed no gain, and was dropped.
The imports have grown with the product, because the API loads the kernels of every command. [start-up](start-up.md#unused-imports) has the remedy.

## The GIL and the file's hash

`verify` still took as long as in d4ffc713, although its floor is 0.7 s of imports and 1.4 s for the checkpoint's SHA-256. The thread of that hash had to regain the GIL after each chunk,
while other threads built a digest tree in Python for each of 9,200 chunks. The vocabularies were hashed afterwards, for 0.4 s.

Seconds of `verify_bundle` without the imports, with one change undone at a time, in turns on 8 cores of a busy host:

| Variant | Seconds |
|---|---|
| All changes | 1.99, 2.01, 1.73 |
| One read and one hash call for each chunk, instead of 4 MiB | 3.00, 2.28, 1.99 |
| One kernel call and one copy for each chunk, instead of eight chunks in place | 3.01, 2.84, 2.15 |
| One batch in the hash's queue, instead of six | 2.32, 2.13, 1.95 |

Concatenating a batch for the kernel took three times as long as hashing it, because NumPy releases the GIL for each part. The kernel now gets offsets to the chunks where they lie.
Reads of 1 MiB were slower (2.2 to 2.8 s); reads of 16 MiB and two threads instead of three changed nothing. Not timed alone: the bitmaps are counted by NumPy beside the weights, and loading rounds its batches on threads.

Whole commands, in turns with d4ffc713, whose runs are in [performance.md](../docs/reference/performance.md#scoring):

| Seconds | `export` | `verify` | Import and `load_model` |
|---|---|---|---|
| Before | 5.0, 5.7, 5.3 | 5.9, 5.2, 4.4 | 4.9, 5.9, 4.8 |
| After | 4.5, 5.3, 6.4 | 2.8, 2.7, 2.8 | 4.0, 5.2, 5.1 |

Only `verify` gained clearly. On this Zen 5 host, loading was twice as fast as d4ffc713 before the change too; the miss on Zen 3 was not measured again.
Hashing during the imports would need a second read or about 1 GB of buffers. One read is what ties all results to one bundle hash, so `verify` stays at 1.9 to 2.0 times d4ffc713.

From SeaweedFS on the same host, `verify` took 7.2 and 6.7 s, against 9.4 and 10.2 before. Twelve requests in flight instead of six gained nothing (7.6, 7.0). Copying each range without the GIL then gave 6.5, 7.1 and 6.0 s against 9.0, 7.1 and 6.9.
An `export` to that store took 18 s. The store uses about 60 s of processor time for it, against our 25 to 28. The first runs showed uploads of 16 s, which we took for compression. But a new SeaweedFS master creates no volume for 15 s.
