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
