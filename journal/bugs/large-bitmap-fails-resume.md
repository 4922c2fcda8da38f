# A backup with a bitmap above 1 GiB could not be resumed

**Found by** the independent test of size thresholds, after the [failed export](streamed-bitmap-fails-export.md). It was shown with a lowered limit, and never at its real size of 8.6 billion records.

**How it showed.** A job with an exclusion bitmap trained, and wrote its backups without an error. Resuming the intact backup then raised `excluded-HASH.bin ... is missing or damaged`.
A coordinator that restarted during an outage of the store also ignored the job of its last start.

**Cause.** Both read the bitmaps into memory under `MAX_LOADED_BYTES`, which ends an endless copy of a document, and a copy above it counts as damaged. The number of records has no such limit.

**Fix.** The limit of a bitmap is the size that the job determines, as in a bundle. `test_backup_with_a_bitmap_above_max_loaded_bytes_resumes_and_restarts` failed with that message.

**What passed.** In an object store, with all files of a bundle streamed, and separately with weights and a key list above 16 MiB: repeated and copied exports, each reader of a bundle, a warm start, and a resume.
