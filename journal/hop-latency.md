# Hops, wake-ups and the task thread

## Problem

On 64 x 8 cores the weekly step takes 0.43 s on good hosts and 0.73 s [where some are contended](slow-machines.md), with the cores three quarters idle. Its passes need 125 ms, and its bytes 107 ms of a link.

## The chain of one step

| Path | Hops in sequence |
|---|---|
| A dense chunk | 4 for the sum among 32 pairs, 1 for the total if its root is no holder, 4 for the differences among 64 machines |
| Embedding rows | 4 up and 4 down; the forward pass starts after them |
| The summary | After the last update and its totals' hop: 2 up and 2 down, in each of two trees at once |

A hop of sums wakes six threads in turn: the sender's I/O thread, both tunnels, the receiver's I/O thread, its task thread, and the kernel's helpers. A hop of small differences wakes four.
So the longest path has 9 hops and about 45 wake-ups. The first summary tree's last frame and the second tree's result were 25 ms apart at rank 0, which suggests about 8 ms for a hop on a quiet network.

Two traces show what else a hop waits for. A machine has one task thread, and that was busy for 145 ms of a step on good hosts, and for 250 ms in the contended run, on a machine with a contention of only 0.18.
In one step of the latter, about 100 ms were 16 calls of 4 to 7 ms: the product of one chunk or a few, on as many cores, started only when the neighbours' sums had arrived. Rows, differences and further sums queued behind them.

About one step in six on the good hosts was 150 to 250 ms longer, some with as long a gap between all frames. One machine's trace cannot name the cause.

## A simulation

An event simulation ran the real task graphs and routes of all 64 ranks, with the real merging of batches. A chunk's product costs 2.8 ms, an update 2 ms, and a machine moves 170 MB/s. Each frame has a random delay with a mean of 8 ms, and
a machine's costs and delays grow with its contention. Embedding rows are only fixed tasks, and **there is no GIL**. The constants are from the first trace, which it matches: 378 ms against about 400, with the last update at 227 (238) and the last differences at 289 (313).
With the measured contentions it gives 904 ms, where the run had 730. Means of 32 steps, in ms:

| Variant | Good hosts | Measured contentions |
|---|---|---|
| Before | 378 | 904 |
| *Early sums*: own products before the neighbours' sums arrive, in full batches | 375 | 890 |
| *Offloading*: products and updates on a second thread | 347 | 702 |
| Both | 329 | 674 |
| Both, with 4 stripes instead of 8 | 330 | 672 |
| Both, with 2 waves after the first instead of 4 | 340 | 695 |
| Both, with shortest paths over all 16 links: 2 or 3 hops instead of 4 | 312 | 696 |
| Both, with `--collective direct` | 293 | 629 |
| Both, with twice the bandwidth | 315 | 667 |
| Both, without any random delay of frames | 252 | 541 |
| Without the seven slowest machines | 401 | 640 |
| Both, without those seven | 344 | 521 |
| Perfect sharing of the passes, alone | 375 | 824 |
| Both, and perfect sharing | 320 | 606 |

- **Shorter trees were not built.** They gain 5% on good hosts, and lose on contended ones, because a root then receives twice as many sums. Real runs had [shown no gain](striped-rings.md#a-wrong-guess-hops) from fewer hops either.
- **Sharing work within a step was not built.** Even if every machine ended its passes together at no cost, that would gain 1 to 3% on good hosts, and 9 to 10% before any eviction. The design shares only a quarter, and needs the neighbours' records and rows.
- **The summary** ends about 50 ms after the last differences, and the passes about 90 ms after them. It already overlaps the forward pass, so a flatter tree would gain nothing yet.
- **Threads that poll instead of sleeping** would avoid the wake-ups of idle virtual cores. They would also take processor time from hosts that lack it, and hide the contention. That was not tried.

## On real machines

Two earlier runs spoke against the simulation: [a second task thread and early sums had both lost](overlapped-steps.md#what-each-change-gains). But that thread took any task, so every frame could wake it and pass the GIL around.
Offloading gives it only the calls that take milliseconds, about 15 a step. So one run of the synthetic weekly job switched between six variants every four steps, and left out the first step of each four.
It had 64 x 8 cores of Zen 3, whose products take about three times as long as those simulated, and little steal time. There are 24 steps of each variant, in ms:

| Variant | Quartiles | Mean | Kept |
|---|---|---|---|
| Before | 971, 1,094, 1,273 | 1,154 | |
| Early sums alone | 1,046, 1,166, 1,452 | 1,300 | No |
| Offloading alone | 879, 994, 1,134 | 1,034 | |
| **Both** | 832, 877, 1,087 | 944 | Yes |
| Both, with 4 stripes and 2 waves | 846, 903, 996 | 935 | No |
| Both, with `--collective direct` | 848, 934, 1,001 | 952 | No |

Both together take 20% off the median and 18% off the mean. Early sums alone lose again: their full batches block the task thread for longer. So a worker uses them only if it offloads, which needs a large step, four threads and more than three workers.
`direct` halves the hops and gained nothing, where the simulation had promised 11%. The gain with VNNI, and with an overlapped check between machines, was not measured.

On one host it is neutral. Four machines of four threads on 8 reserved cores, the `5m` workload in version 3 at batch 262,144, in alternation, in ms:

| Check | Before | After |
|---|---|---|
| Pairs | 478, 391, 332 | 424, 398, 352 |
| Overlapped | 376, 374, 378 | 384, 362, 394 |

Early sums wait in memory as a packed part, under the same checksum as a frame. A flipped bit in each of a test cluster's 16 large parts failed the step. With both changes forced on in a small paired job, 100 random flips published no wrong hash.

## What limits the step now

In the week on those machines, a step from the store took about 1.15 s. On the traced machine the passes took 0.6 s and the products 0.2 s, and the task thread was busy for 0.13 s. So on AVX2 the limit is now arithmetic, and then the slowest pair's products.
