# The whole week, and its audit

## Rehearsal on one host

`benchmarks.whole_week` ran on five loopback addresses, with a real store and Dask cluster. With 4 million rows, a crash every 30 s and the weekly layers, the week ended in a signed bundle,
and the audit, from a newly generated copy of the table, in the verdict `complete`. At a fiftieth of the size (40 million rows), `prepare`, `init`, three steps and the export worked. The full 25 steps
did not: on a host with twice as many runnable threads as cores, a start and one step took longer than the time between two crashes.

The rehearsal found two errors of the script. `init` writes rates for its own, smaller model, so the script now sets all of the weekly job's. And `--min-workers` must be below the number of machines, or each crash pauses the job.

## Questions, written before the machines were started

No host here has the disk for 2 billion rows (183 GB, and 215 GB of dataset), or can give 64 machines eight threads each. The targets name 64 x 8 and 16 x 8 cores.

1. How long is each stage of the week with default options, while a machine crashes every 30 s? Which wait is the largest?
2. What does a step wait for when its records come from the store, and does `--check-mode auto` choose pairs?
3. What does each crash, the pause and the coordinator's restart cost with 300 million parameters?
4. Do 16 other machines reach the verdict `complete`, and how long do `verify`, `rebuild` and the replay take?

The 64 machines are released before the audit starts. Its store is on one-core machines, because the disks of 16 cannot hold the table, the dataset and their caches.
