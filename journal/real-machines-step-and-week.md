# The new step and the pipeline on real machines

## Questions, written before the machines were started

One host cannot answer these. Its loopback has neither the latency nor the processor cost of the tunnels between machines, 32 cores cannot give 64 machines eight threads each,
and its disk cannot hold 2 billion rows.

1. On 64 x 8 cores, how much faster is the checked step than that of d4ffc713, and do pairs beat the check during the collective? A prototype could not rank them.
2. What does a step of numerics 3 wait for there, once its arithmetic is a third? Does the full job reach equal quality?
3. What does a crash cost with the weekly model, whose plans, executors and chunks are large?
4. Which part of `prepare` stops scaling at 2 billion rows and 512 cores?

The targets name 64 x 8 cores, and each answer depends on the ring's length or on the store's size, so no smaller cluster gives it.

## Results

64 x 8 Zen 5 cores, at commit bc450643, with the check mode forced. One run each of 30 or 40 steps, without the first third; the planned three pairs were not run. Each job's chain hashes were equal.

| Job | Schedule | Mean, median, longest step, ms | MB a step, all machines |
|---|---|---|---|
| Version 2, batch 1,048,576 | d4ffc713 | 1,098, 1,107, 1,275 | 1,777 |
| | Overlapped | 537, 525, 779 | 1,609 |
| | Paired | 465, 451, 682 | 1,016 |
| Version 3, batch 2,097,152 | Overlapped | 614, 592, 1,443 | 1,557 |
| | Paired | 434, 413, 617 | 931 |

The cost model had called the first case a tie; pairs won both. At commit 7f0d5411, `prepare` of 2 billion rows (183 GB, store to store, 0.1% erasures) took 210.5 s, with 52.6 s of processor time on the client.
The machines were lost before the records of the following training were copied, so questions 2 to 4 remain open. Copy results after each stage.

## Questions for one-core machines, written before they were started

No host here can give 128 or 512 machines a core each, and a thousand processes on 32 cores have neither real links nor independent stalls.

1. On 128 x 1 cores at batch 262,144, how much faster is the default step than that of d4ffc713, in three alternating pairs?
2. On 512 x 1 cores, do the new protocols start, and keep training through crashes, a pause, the loss of power and a cut-off tenth? Is the version 3 ledger that of one worker?

The first needs 128 machines, so the other 384 start only afterwards.

## Results on one-core machines

Zen 4 cores with AVX-512 VNNI, at commit 20c8de82, with default options. The coordinator had its own machine.

**128 x 1, version 2, batch 262,144.** Runs of 21 steps, without the first 7. All six had one chain hash.

| Mean, median, longest step, ms | Pair 1 | Pair 2 | Pair 3 |
|---|---|---|---|
| This release | 889, 855, 1,165 | 800, 816, 972 | 824, 806, 1,080 |
| d4ffc713 | 2,428, 2,258, 3,464 | 1,838, 1,812, 2,144 | 1,834, 1,807, 2,329 |
| Gain of the mean | 2.73 | 2.30 | 2.23 |

**499 x 1, version 3, batch 2,097,152.** The provider refused more than 500 machines that day, so 512 did not run. Five machines were stable. One run of 150 steps took 212 s from its first generation,
with a median step of 1.09 s, and 0.95 s in the last 50 steps. No healthy machine was suspected.

| Fault | Training stopped for | Later stops |
|---|---|---|
| 51 machines join | 4.1 s | |
| A power loss | 3.2 s | 2.9 s for its return |
| A pause of 12 s, during the move of the lost machine's chunks | 6.5 s with that move | |
| A stable machine's process is killed | 3.6 s | 2.6 s to move its chunks |
| 50 machines are cut off for 40 s | 7.2 s, of which 0.7 s were silence | 2.4 s to move their chunks, and 2.7 s for their return |

All 150 steps have the chain hash of one worker on one host. A tenth of 499 machines costs 7 s, where 999 had lost 76 s. But a crash cost two or three stops, not one. After the last step, the spare copies began only 24 s later, and the coordinator had not exited after 40 s.

A wrong guess cost nine minutes: the kernel cache was filled on a Zen 5 host, so every machine compiled both releases on its one core, in 239 to 552 s. The later machines got a cache from one of the first.
