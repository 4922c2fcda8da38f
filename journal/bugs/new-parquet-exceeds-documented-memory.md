# Parquet input needed more memory than documented

**Found by** the comparison of the manual's promises: 1.5 to 2.2 GB for 50 columns on 16 workers, against a measured 2.4 to 3.0 GiB.

**Cause.** Decoding and parsing each kept one chunk for every worker, and Arrow's allocator keeps freed pages for each thread.

**Fix.** With Parquet input, the reader keeps a quarter as many chunks ahead. Every fourth block of any input returns the freed pages.

Peaks in MiB, on 16 workers of a busy host, without the row cache:

| Variant | 6M rows | 20M rows |
|---|---|---|
| Before | 2,523 to 2,642 | |
| Before, with jemalloc | 2,912 | |
| Before, with `MIMALLOC_PURGE_DELAY=0` | 1,990, for 48 s of processor time instead of 30 to 38 | |
| Bounded read-ahead | 1,998 to 2,182 | |
| And a release every fourth block (chosen) | 1,814 and 1,873 | 2,137 |
| And a release every second block | | 2,015 to 2,189 |

With the row cache, 6M rows went from 2,120 and 2,199 to 1,665. The manual says 1.5 to 2.2 again, but in GiB: 2,137 MiB are 2.24 GB.

**Test.** `tests/data/test_read_ahead.py`; seen to fail without the fix.

**Cost.** At most five of 16 workers decode at once. The host was too busy to measure what that costs on idle cores.
