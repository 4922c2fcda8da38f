# A long `--exclude-file` needed far more memory than its size

**Found by** the measurements of [accounted-keys](../accounted-keys.md). The 200 million values that the manual allows would have needed tens of GB.

**Cause.** Each value was a Python string, and sorting made several copies of all digests.

**Fix.** The values are blocks of joined lines. Their digests go to up to 64 temporary files by their first bits, each of which is sorted alone, and the accounting reads the tables in blocks.
The strings alone were the smaller part: packing them lowered the peak resident size at 10 million values only from 2,376 to 2,089 MiB.

Peak anonymous memory of `prepare` with 200,000 rows and values like `L000000012`, one run each on a busy host. Both versions wrote the same table for 10 million. We did not run 200 million; the slope gives about 5 GB.

| Values | Before | After |
|---|---|---|
| 2 million | 648 MiB | 460 MiB |
| 10 million | 1,860 MiB | 629 MiB |

**Not changed.** A run's first publication waits until the table is stored on its machines, since a published step must not depend on one copy of it. [blob-store](../blob-store.md) has that cost.

**Tests.** `tests/ingest/keys/test_value_tables.py`, and the first test of `test_known_key_issues.py`.

**Cost.** 24 bytes of temporary disk space for each form of a value.
