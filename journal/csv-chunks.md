# CSV on many cores

## The problem

A CSV file was divided only from 2 GiB, so one Dask worker read it. The guess was that this also limited one host. It did not: parsing was 7% of a profile, and eight
threads used three cores with or without splits. A chunk makes the same number of calls into Arrow at any size, and each must regain the GIL. A block of 8 MiB has only 24,000 rows of 54 columns.

## Options

Seconds inside `prepare` for one file of 4,194,304 rows of `benchmarks.wide_loans` (1.46 GB) with 0.1% erasures, on 8 cores of a busy host, in alternating runs:

| Splits | Chunk | Wall time | Processor time | Peak MiB |
|---|---|---|---|---|
| 128 MiB | 8 MiB | 14.6, 15.5, 17.3 | 46 to 49 | 1,300 |
| None | 65,536 rows, 22 MiB | 9.8, 9.6, 12.0 | 35 to 37 | 1,840 |
| 128 MiB, chosen | The same | 8.2, 9.3, 9.1 | 38 to 40 | 1,920 |

Splits alone lost: 16.0, 15.6 and 19.4 s against 12.3, 17.1 and 12.6 in another series. Counting their rows first takes 0.6 s, and 3 s of processor time. Chunks of 32 MiB
took 8.8 and 8.4 s with 2,500 MiB. A block's size follows the mean line length, so a narrow file keeps 8 MiB, and so do scoring and the frozen readers.

## Downloads

An object of several splits would be downloaded for the count, the scan, its SHA-256 and the check for damage. The hash is sequential anyway, so one task now counts and hashes the
object, and the scans confirm its bytes. With cached rows, `prepare` downloaded 2.04 times one CSV object of 366 MB, and 2.10 times the same rows in four. Rows that exceed the cache need a third download.
Two Parquet files of 48 MB came to 2.5, probably because the draft samples the first row group. The price is that one very large object is counted by one task.

`rebuild` used to hash all files in the client before its scan. It now pairs them by name and size, and the scan's hashes confirm that. Only a wrong guess pays for the earlier pass, which runs as tasks.
