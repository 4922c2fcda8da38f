# Where a week's time goes, and what the corrections cost

**This is not the full size.** It is one host of 32 virtual cores without AVX-512 VNNI: 14 machines of 2 cores, and 4 cores for the object store, the Dask scheduler and the coordinator.
The job has 12 million rows, 63M parameters with the weekly job's layers, and 120 steps of 131,072, which is about the weekly job's batch for each core. Every 30 s one machine is killed for 5 s.
[The whole week](whole-week.md#the-third-run-the-whole-week) has the only run on 64 machines. Nothing was tuned for this table.

`python -m benchmarks.phase_times DIRECTORY --rows 12000000` ran at commit dad7e593, on an otherwise idle host. The table is its third run, which took **174 s** from the table to the signed bundle.

| Phase | Seconds | Half, 90% and the last machine had finished after | User, kernel, disk wait, idle (%) | A task or step: median, 99th percentile | Why the last was last |
|---|---|---|---|---|---|
| `prepare`: scan | 4.4 | 3.2, 4.2, 4.4 | 55, 5, 0, 40 | 3.1, 4.4 s | Its task was slow; it had 0.75 of the median machine's task time |
| Count | 0.7 | 0.4, 0.6, 0.7 | 33, 4, 0, 63 | 0.41, 0.68 s | More work: 3.3 times the median |
| Fit vocabularies | 1.3 | 0.3, 0.4, 1.3 | 28, 5, 0, 67 | 0.30, 1.2 s | More work: 3.8 times |
| Encode | 5.3 | 5.1, 5.2, 5.3 | 29, 3, 0, 68 | 5.1, 5.3 s | No tail |
| Store | 1.1 | 0.4, 1.1, 1.1 | 6, 1, 0, 93 | 0.36, 1.1 s | More work: 1.6 times |
| The rest of `prepare`; `init` | 6.0; 1.6 | On one machine | Not measured | | |
| The coordinator's start and end; until the first step | 3.5; 7.8 | All start together | 35, 8, 1, 56 | | |
| 120 steps | 132.8 | In the median step: 0.67, 0.92, 1.02 | 79, 3, 1, 18 | 1.03, 1.82 s | No machine was last in more than 16 steps |
| Export | 9.2 | On the coordinator | 4, 1, 1, 93 | | |

The shares are those of the machines' cores: for tasks until the 90%, otherwise over the whole phase. Sending has no share of its own: on loopback it is part of the kernel's. A machine has finished a step once its passes and its check have ended.

**The limit.** `plan` gives the matrix products of the steps 11 s at 560 GOP/s a core. That is the rate with VNNI, so this host cannot reach it; its own rate was not measured.
If the measured user time had filled all 28 cores, the steps would take 105 s and the whole job about 113 s, so the job took 1.5 times that.

**What the machines waited for.**

- In the steps, for each other, and for 13 changes of the membership. From such a change to the end of the next step took 1.65 s, and 22 s in all, of which 13 s are that step.
- In the scan and the encoding, 23 tasks left 5 of 28 cores idle. The other idle time is inside the tasks, whose requests went to a store on 4 shared cores. That wait was not measured by itself.
- In the export, for the coordinator.

So at this size the machines mostly compute, and only less arithmetic for a step would gain much. The tails are under 1 s. At full size the cores were only 56% busy, so this does not carry over.

## The cost of the corrections

The same command ran alternately with 20c8de82 and dad7e593, three times each. All six runs gave the same weights hash.

| | 20c8de82 | dad7e593 |
|---|---|---|
| From the table to the bundle | 165.0, 175.2, 172.6 s | 174.7, 183.7, 173.8 s |
| `prepare` | 21.4, 19.6, 18.6 s | 24.9, 19.3, 18.8 s |
| The median step | 0.97, 1.06, 1.04 s | 0.99, 1.04, 1.03 s |
| Changes of the membership | 8, 9, 9 | 13, 13, 13 |
| From a change to the end of the next step: median | 1.75, 1.93, 1.74 s | 1.67, 1.67, 1.65 s |
| The same, in all | 14.3, 16.8, 16.0 s | 21.6, 22.1, 22.4 s |
| Until the first step | 5.7, 5.7, 6.4 s | 6.4, 6.7, 7.8 s |
| Export | 8.7, 8.5, 8.7 s | 9.7, 10.1, 9.2 s |

The medians of the whole job differ by 1.2%, which is within the runs' range. A crash now costs about one more change, which fits the [immediate rebuild of the lost replicas](../docs/internals/membership.md#lost-replicas).
On a real network that rebuild was not timed.

It was repeated with 875ae516, which lacks only the release's last few corrections, on a shared host. All six runs gave the same weights hash. The first run of 20c8de82 waited 3,402 processor seconds for its host, and the others at most 196.

| | 20c8de82 | 875ae516 |
|---|---|---|
| From the table to the bundle | 367.1, 194.6, 169.0 s | 214.8, 190.7, 183.6 s |
| `prepare` | 34.1, 21.9, 25.3 s | 22.0, 21.2, 17.1 s |
| The median step | 2.27, 1.14, 0.85 s | 1.15, 1.12, 1.08 s |
| Crashes; changes of the membership | 12, 6, 5; 20, 10, 8 | 7, 6, 6; 15, 14, 13 |
| From a change to the end of the next step, for each crash | 5.7, 3.5, 2.7 s | 4.0, 4.2, 3.8 s |

That noise hides any difference in the step and in `prepare`. A crash still costs about one more change.
A quieter series with 73c32bd6 gave 172.3, 175.9 and 183.5 s against 183.6, 195.6 and 189.8 s, so 8% more, with median steps of 1.04 to 1.08 s against 1.12 to 1.16 s.
But its jobs differed, and so did its hashes: each commit ran its own `whole_week.py`, and the earlier one excludes a week, which is most of so small a table. Copy both scripts to the earlier commit.
