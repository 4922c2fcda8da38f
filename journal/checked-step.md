# The checked step

## Problem

At d4ffc713 a recomputed step had six collectives and three row fetches, and overlapped nothing. On 64 x 8 cores it took 1,098 ms at batch 1,048,576, against 440 unchecked.

## Options

| Option | Result | Kept |
|---|---|---|
| Check during the collective: one collective, one row request, a second summary tree | 537 ms; 614 in version 3 at batch 2,097,152 | `--check-mode overlapped` |
| Pairs: two machines run one slice, and each sends half of its sums | 465 and 434 ms, with 37 to 40% fewer bytes | `--check-mode paired` |
| Pairs that run only their own slice forward first, and exchange the kept positions | Not built. Under forward sampling, eight ninths of the chosen records run backward, so there is little to defer | |
| Ready batches of sums in one kernel call | Built; no timing of it alone was recorded | Yes |
| A last quarter of each slice that free neighbours take over | Not built; see below | |

Each time is [one run](real-machines-step-and-week.md). Pairs cannot hide any arithmetic behind the sums, and run at the speed of their slower machine, so both modes stay.

## The choice of `auto`

The first model priced the sums at the 135 MB/s of bare sockets. It called the first case a tie and chose the slower mode. `plan` predicted 0.79, 0.96, 0.64 and 0.72 times the four measured steps.

| Added to the time on the wire, for each doubling of the machines | The four ratios | Root mean square of the log ratio, 15 runs |
|---|---|---|
| Nothing | 0.79, 0.96, 0.64, 0.72 | 0.232 |
| 10% of all bytes | 1.07, 1.02, 0.86, 0.91 | 0.244: small batches rose to 1.5 |
| 10% of the sums, unless factors are exchanged; chosen | 1.01, 1.00, 0.83, 0.87 | 0.195 |
| 15% of those | 1.12, 1.02, 0.93, 0.94 | 0.209 |

The constant was fitted to these runs, so they do not validate it. The sizing of replays counted two full passes for every record, which is six times too much under forward sampling. Both estimates now include Muon.

## What the paired step waits for

One machine's trace of version 3 on 64 x 8 cores, with the synthetic source. The times are medians of about 27 steps, in ms after the end of its backward pass.

| Event | Time |
|---|---|
| Partial sums that need no other machine arrive | From 16 |
| The last partial sums of the fourth hop | 187; one step in ten has 254 or more |
| The last total from another holder | 238 |
| The first wave's weights are complete, and the forward pass starts | About 210 |
| The last differences, after four more hops | 313 |
| The results of both summary trees | 376 |
| The rest of the forward pass and the backward pass end | About 400 |

Both passes take 115 ms, and the task thread is busy for 145. A machine sends 14.5 MB, which is 107 ms of its link. So neither cores nor links are the limit. It is nine dependent hops of 20 to 45 ms,
although a round trip takes 3. The same frame arrives at times that differ by 50 to 150 ms from step to step, and each hop waits for the latest of its inputs. A stall of any machine delays all. The longest step was 1.5 times the median.

Sharing the last quarter could even out only the 85 ms after the last weights. It would also need the neighbours' records and embedding rows, which are the bytes that [the store](bulk-pages.md) made scarce.
Reaching 300 ms needs fewer hops. `--collective direct` has about half as many, and once gained 10% on 16 machines, but is no ring. It was not timed with pairs.

The cut into forward waves had ignored that a pair's slice is twice as large. The weekly job now has four waves after the first instead of two. That should move about 15 ms of the forward pass before the last weights. It was not timed.

## One host

Twelve one-thread machines on 8 reserved cores, `small-step` at batch 4,096 with fetched rows, in alternation: 56.5 and 53.6 ms checked, 47.8 and 48.0 unchecked. That is 1.18 and 1.12 times.

## Breaking it

Planted wrong values in a pair's kept positions, tiles, pilot choice and pilot sums, and in the combined digests, fail the step and name the machine. [Two others passed](bugs/new-single-deciders-of-embedding-rows.md), and were fixed.
900 bit flips with pairs published no wrong hash. 600 of them admitted arrays of any size, since an index table that is tiny in the test model is large in the weekly one. Nine of those got the damaged machine quarantined.

## An independent test after the second task thread

The test followed [early sums, the second task thread](hop-latency.md) and announced slices, on four commits from c0df56ad to c6a0ff6a. It ran the unchanged programs on one busy host, and found no bug.
A review of the shared buffers, the order of the waves and the abort paths found none either.

Each of 156 random jobs ran on a coordinator and 2 to 13 machines, with 139 kills, 90 pauses and 40 throttled machines in all. Each was compared with a one-worker ledger.
No ledger differed, no check failed, no machine was blamed, and no run hung. One alarm came from the harness, which read the wrong field for an overflow's reason; that job passed after the correction.

| Of those runs | Count |
|---|---|
| Numerics 1, 2 and 3 | 20, 45, 91 |
| Also equal to the ledger of d4ffc713 | 40 |
| Nine targets; sample weights; a dataset in an S3 server | 41; 70; 55 |
| Ring, direct and flat ring | 77, 66, 13 |
| Requested check mode `auto`, `overlapped` and `paired` | 45, 31, 80 |
| Recomputed fraction 1, 0.3 and 0 | 107, 25, 24 |
| Several workers on a machine | 52 |
| Tasks on the second thread, according to their traces | 61 |
| The same overflow as on one worker; of those, with the second thread | 9; 4 |

The second thread needs more than three workers, four threads and about 4.3e9 forward products for each thread. A campaign of small jobs, or of up to three threads, never starts it.

| Other check | Result |
|---|---|
| Bit flips in a worker's arrays, seeds 9101 to 9105: 400 with default options, 200 with pairs, and 50 for each check mode in a job that is large enough for the second thread | 448 harmless, 252 repaired, no stall, no wrong hash |
| 55 random jobs of extreme shapes, with restarts | Equal ledgers and exit codes |
| Three campaigns of overlapping faults, with 26 disk audits and 4,921 answered reads | No violation |
| Nine targets with Muon, a pilot and constraints, on 1, 8 and 64 workers with two kills and a pause each, on two commits | One ledger, and the reference implementation reproduces its 200 steps. The six mean incidences are within 0.0031 of lifelines' |

Mean steps in ms of small layouts, in alternation on 8 reserved cores of that host:

| Workload, batch, workers x threads | d4ffc713 | 20c8de82 | After |
|---|---|---|---|
| `small-step`, 100, one worker | 9.5, 7.5, 7.6 | 6.8, 8.4, 5.4 | 7.3, 8.0, 6.8 |
| `small-step`, 100, 4x1 | 12.7, 11.5, 9.9 | 8.7, 8.7, 10.3 | 9.9, 12.2; the third timed out |
| The same later, in the opposite order | | 16.7, 23.3, 22.5 | 14.8, 25.4, 21.9 |
| `small-step`, 262,144, 4x2 | 96, 115, 109 | 91, 94, 82 | 97, 95, 97 |
| `tiny-batch`, 1x8 | 62, 56, 61 | 42, 34, 36 | 35, 35, 41 |
| `tiny-batch`, 8x1 | 116, 118, 110 | 102, 95, 91 | 104, 97, 84 |
| `dense`, 4,096, 1x8 | 161, 162, 169 | 136, 135, 136 | 138, 134, 141 |

One commit's runs differ by up to 55%, so alternation cannot resolve 5%, and three rows looked 7 to 20% slower than 20c8de82. Those three and `tiny-batch` 1x8 then ran on both commits at the same time, under the same noise.
In 12 such pairs the ratio of the mean steps was 0.95 to 1.05, and that of the processor times 0.97 to 1.02. An idle host was not available.
