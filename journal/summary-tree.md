# The summary's round trip, and overlap between steps

## Problem

Every step ended with a round trip to rank 0, whose result had five words from every worker, so that each could derive the split. At 1,000 workers that is 40 KB
a frame, and rank 0 sent it 22 times. A save added a second round trip with a word per worker and per chunk: 45 KB a frame.

## Changes

| Change | Before | After |
|---|---|---|
| Rank 0 combines the reports and cuts the slices | 40 bytes per worker in every result | About 2 KB, and 16 bytes per worker below the receiver |
| Groups of up to 32 instead of 8 | 8 hops at 1,000 workers | 4 |
| A save's check returns one sum and the deviating ranks | 45 KB | About 2 KB |
| The summary travels beside the gather | After the last difference | After the last update |

These are counts; none of the four was timed alone. The group size follows from about 0.06 ms per send and 2 ms per hop on one host's figures. On one-core
machines a send later turned out to take 0.3 ms and a hop about 10 ms, which is the same ratio.

The last change comes from a trace of 128 one-core machines with a step of 217 ms. The last holder had updated at 122 ms, the last difference was added at 188 ms, and the
result arrived at 217 ms. The summary waited for the gather only to report the checksum of what was applied. A wrong copy of the weights cannot change the step
that delivered it, so that checksum now goes into the next summary. A generation that ends without a save needs one more barrier: closing a link drops its queued
frames, and a result no longer says that they have arrived. Up to four computing workers keep the old order, which finds a bad frame a step earlier.

In a later trace of 64 machines of 8 workers, the last summary was ready at 134 ms, and the last result arrived at 174 ms, just as the last forward pass
ended. In the old order that round trip would have started at about 168 ms. The old order was not run there.

Slices are now cut up to three steps ahead. The split therefore scales the sample count that was measured, not the current share, which would overshoot.

## Not built

**A fixed gradient delay of one step.** It would let the gather of one step run beside the reduction of the next. Simulated in one process by adding each step's
differences one step late; version 2 before its final defaults, synthetic data, batch 4,096, mean loss of three seeds:

| Hidden sizes, steps | First fifth | Delayed | Last fifth | Delayed |
|---|---|---|---|---|
| 256, 128; 1,500 | .11849 | .11994 | .11164 | .11168 |
| 1,024, 1,024, 256; 600 | .12152 | .12825 | .11343 | .11362 |

The delay was worse or equal in all six pairs, but the gap closes with the step count, so a run of 40,000 steps would probably not notice it. It is the
largest remaining lever on one-core machines, where the reduction and the gather each take almost half of a step. It needs two collectives in flight, two
versions of the compute weights in every checkpoint and recovery, and a job key.

**Sending only changed chunk digests.** All 4,600 are 220 KB at rank 0, and by calculation about half of them change in every step.

**Garbage collection** stayed below 0.02 ms a step in profiles of 4 to 64 workers, so it was left alone.

## Version 1 against 2dec89c

Median step in ms of three alternating runs of `train` on an idle 32-core host, with equal hashes. It includes the other changes of that day, but not the last one above,
nor the broadcast of small tables to 16 workers. The small steps are 4 to 13% slower in the median, with overlapping ranges.

| Job | Workers x threads | 2dec89c | After |
|---|---|---|---|
| small-step | 1 x 1 | 4.6 (4.4-4.6) | 5.2 (4.1-5.7) |
| small-step | 4 x 1 | 7.0 (6.3-7.5) | 7.3 (6.9-7.8) |
| small-step | 16 x 1 | 13.0 (12.4-13.5) | 14.0 (13.1-15.1) |
| embedding, synthetic | 1 x 16 | 66 (61-74) | 66 (66-70) |
| embedding, synthetic | 2 x 8 | 70 (68-77) | 69 (69-70) |
| embedding, synthetic | 16 x 1 | 112 (112-116) | 99 (98-100) |
