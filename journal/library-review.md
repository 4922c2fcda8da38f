# Review against library documentation, and fuzzing

**Problem.** The code relies on what etcd, SQLite, the file system, TLS, Numba, Arrow and msgspec
guarantee, and it has parsers of its own, some of them kernels without bounds checks. This review
was made by a reader who wrote none of it. Versions: Python 3.11, Numba 0.68.1, msgspec 0.23.0,
aiohttp 3.14.5, PyArrow 27.0.0, safetensors 0.8.0.

## Mismatches with the libraries

Each has a test. No fix changes a ledger or a golden hash.

| Source | What it says | What went wrong | Fix |
|---|---|---|---|
| Numba, `core/caching.py` and "Notes on Caching" | Files are renamed into position without fsync or checksum | With an empty index every import raised `EOFError`; with 256 zeroed bytes of object code, it died of SIGSEGV. A power loss after the first start could leave a machine unable to start again. An unwritable cache was a traceback too | A CRC-32 of each kernel's files, checked under its lock; no cache on `OSError`. It takes 11 ms of a worker's warm import of 445 ms |
| Linux: a rename is durable only after the directory's fsync | It is visible before that | If a worker died between the two, or the fsync failed, the next `Probe` reported the record or promise, and the leader counted it as stored | `read_machine_state` syncs the directory for a state that this process has not made durable |
| etcd, "System limits" | 1.5 MiB a request, 2 GiB of storage | The witness lists every archive checkpoint. A local etcd took 15,000 of them and refused 17,000, so a 40,000-step job with `--archive-interval 2` would stop publishing near its end | With etcd, more than 2,000 archives (193 KB) are refused at the start. At 4 saves a second and 10 minutes between compactions that is 0.5 GB |
| msgspec, by experiment | Deep nesting in a skipped field raises `RecursionError`, which is no `DecodeError` | Tracebacks from the dataset manifest, `verify`, `state.json` and `cluster.json` | One tuple, `DECODE_ERRORS`, for the readers |
| `tomllib`, by experiment | It recurses, and passes on the errors of `int` and `Decimal` | A traceback from a job file | `InputError` |
| SQLite, by experiment | Damage is not always `SQLITE_CORRUPT` | A damaged schema raised `UnicodeDecodeError` in the election. A damaged byte 18 made the store read-only for good | These, and `SQLITE_ERROR`, set the file aside like other corruption |

For the cache, catching the unpickling error was the first idea. It would have missed the
zero-filled object code, which unpickles.

## Checked, and found right

Only read, unless a run is stated.

- **Failed fsync** (the PostgreSQL "fsyncgate" reports: a second fsync succeeds although the pages
  are lost). No file's fsync is retried. A temporary file is deleted, and an append is truncated and
  written again. Manifests and ledger are synced before the state that refers to them.
- **SQLite** `synchronous = EXTRA` syncs the directory after the journal is unlinked. No connection
  outlives a call, so none crosses a fork. **`flock`** belongs to the open file description, so a
  forked worker that closes its copy does not release the supervisor's lock.
- **etcd**: a transaction that is repeated on another member after a timeout may report failure
  although it was applied. The election reads the lease again in that case.
- **TLS** (`SSL_write(3)`): a refused write is repeated with the same buffer. Links read until
  `SSLWantReadError`, so no decrypted bytes hide from epoll, and each is one-way, so one thread at a
  time uses its SSL object.
- **aiohttp** (`web_ws.py`, `reader_py.py`): `max_msg_size` is checked before the payload is
  buffered, a protocol error arrives as a message and closes the connection, and proxies from the
  environment are off by default.
- **Numba's integers.** Signed arithmetic carries LLVM's `nsw` flag, and `uint64` with `int64` can
  give `float64`. A hook on type inference scanned the 112 kernels that the tests of `kernels`,
  `model`, `optimizer`, `training`, `ring` and `data` compile. Floats occur only in three kernels
  of `prepare` that handle float input. Mixed signedness occurs three times, in `|`, `&` and `==`,
  harmlessly. Those 886 tests raised no index error under `NUMBA_BOUNDSCHECK=1`, which does not
  cover raw pointers. One, `test_an_abort_at_every_frame_is_recovered`, failed in that single-core
  run, because it saw no `SPARSE_DIFFERENCES` frame to abort.
- **Arrow**: both places that read raw buffers apply the array's offset. **safetensors** (the
  crate's `SafeTensorError`): the header is far below 100 MB, its metadata are strings, and its
  offsets cover the buffer.

## Fuzzing

`tests/fuzz` mutates bytes and decoded documents from a seed, with 2 GiB of `RLIMIT_DATA` and an
alarm for hangs. Ring payloads lie against inaccessible pages, so that a stray read is a
segmentation fault. Bundles, manifests and chunk indexes are also edited with consistent hashes, or
the parsers behind the hash would never run. The default tests take 15 core-seconds, and the slow
ones 67. `FUZZ_SEED` and `FUZZ_SCALE` give longer runs.

| Target | Cases in the long runs | Found, and fixed |
|---|---|---|
| Packed blocks; sparse rows | 200,000; 100,000 | Nothing |
| One damaged frame in a step of 4 workers | 1,200 after the last fix | A damaged summary or result changed the step's outcome without an error. A frame with a damaged name made the ring wait forever, since pings went on. Both now have a CRC-32: 0.15 µs a header, 44 µs for 4,600 chunk digests |
| Request frames; handshakes | 80,000; 8,000 | Nothing |
| Chunk files; ledgers | 50,000; 100,000 | Nothing |
| History files; `cluster.json` | 12,500; 10,000 | `RecursionError` |
| SQLite file and lease | 5,000 | See above |
| Worker messages to the leader | 12,900 simulated runs | A record with a step beyond its ledger was published. An unknown chunk index and unrequested entries raised exceptions. A huge epoch overflowed the generation number |
| Dataset files; manifests | 7,500; 5,000 | A `positive_count` or excluded range beyond `record_count` was accepted |
| Job files; CSV; Parquet | 10,000; 2,500; 2,500 | `RecursionError` in job files |
| Bundles | 4,000 | `RecursionError` |

No case crashed a kernel or reached the memory cap.

## Left as it is

- A faulty *sender* that omits a frame, or names it as another frame of the step, makes the ring
  wait while pings go on. There is no deadline for a step, because slow is not dead. The fuzzer
  found this by renaming a frame before encoding; it now renames only to kinds outside the step.
- An authenticated worker that lies plausibly, say about the chunks that it wrote, is believed.
  That is outside the fault model. The leader's fuzzer checks only that it raises nothing and that
  published entries are true, not that the job finishes.
- The fuzzers ran on one x86 processor and with the versions above. Messages from the coordinator
  to a worker, and the HTTP API, were not fuzzed.

## Second review: the object store, table formats, signatures and ONNX

An earlier reading of the code added after commit 38c67b3 had not opened any documentation. This one read the sources of botocore 1.45
and urllib3 2.8, the issue threads named below, and the documentation of Hadoop's committer and of DuckLake. It also wrote real tables
with Spark, delta-rs and PyIceberg. Each fix has a test that fails without it.

| Source | What it says | What went wrong | Fix |
|---|---|---|---|
| botocore, `httpchecksum.py`; boto3 issue 4435, SeaweedFS issue 6548 | Over HTTPS, and only there, an upload is framed as `aws-chunked` with a trailing CRC-32. Some servers store the framing as content | With a mock of such a server, every upload was corrupt without an error. Our tests used HTTP | Optional checksums are off unless the endpoint is Amazon's. The signature then covers the payload's SHA-256 |
| The same file; boto3 issue 4512 | A checksum header is checked against the body, also that of a range. Some servers send the whole object's | Every ranged read failed | The same |
| botocore, `response.py` | `StreamingBody.read` translates timeouts and protocol errors, but not urllib3's `SSLError` | One damaged TLS record was a traceback, not a retry | urllib3's errors count as failed transfers |
| botocore, `retries/standard.py` | The backoff starts at 1 s for throttling, but at 50 ms for other errors | Six attempts bridge about one second of an outage. Workers have their own retries, and `prepare` resumes | Documented |
| Hadoop's `FileOutputCommitter`, by experiment | Files move into the output one by one, and `_temporary` is deleted at the end | After Spark's driver was killed (algorithm 2), `prepare` read 2 of 200 files without a warning | Refused while `_temporary` has a job attempt; a warning if an earlier job left `_SUCCESS` |
| DuckLake, "Paths" | Its metadata is in a database, and its files are named `ducklake-UUID.parquet` | Superseded files would be read | Refused by that name. No real table was written |

Turning the checksums off everywhere would have been simpler, but a bucket with Object Lock requires one. Requiring `_SUCCESS` would refuse
every directory of a writer that is configured to leave none. A Spark job that aborts cleanly under algorithm 2 deletes `_temporary` and keeps its finished
files; nothing shows that.

Found right:

- Delta and Iceberg tables were refused from their root, a partition, and a parent directory. A streaming sink of 12 batches, with a compacted log and
  the partition values `a b`, `c:d`, `é%` and `x+y`, gave exactly its committed rows. Hudi, Paimon and Databricks' markers were only read against the code.
- OpenSSL 3 verifies our signature. A key encrypted with a non-ASCII passphrase works from the variable and from a terminal, which asks once.
- A constrained model with `--raw-columns` passes ONNX's full check. It differs from `predict` by at most 3e-8 in ONNX Runtime 1.19 and 1.32, with and without graph
  optimization, and in the reference evaluator, also for infinities and 1e300.
- No shared memory is left but the mapped bitmap of exclusions, which is verified only when it is mapped. Overwriting one machine's copy during
  training gave one failed check and the clean run's chain hash, with one and with two workers.

| Fuzzed | Cases | Found, and fixed |
|---|---|---|
| Backups: manifests, indexes, shards, ledgers | 2,100 | A recorded dataset path that is not UTF-8 ended `export` in a traceback. So did `train` in a directory with such a name |
| The progress file of a parallel replay | 4,500 | It had no checksum, so a damaged step number counted as replayed |
| Reports to the interval scheduler | 750 simulated replays | Nothing |
| Page requests between machines | 50,000 | Nothing |
| Job files with constraints, selected columns and exclusions | 7,500 | A null character in a path |
| Packed ranges | 5,000 | Nothing. The test first demanded equal bytes, but two zlib streams can hold the same ranges |
| Bundles with the new keys, a warm start and a bitmap | 3,600 | Nothing |

The earlier fuzzers of worker messages, ring frames, run files and `prepare` ran again with another seed, about 415,000 cases, and found nothing.
Messages from the coordinator to a worker are still not fuzzed.
