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
