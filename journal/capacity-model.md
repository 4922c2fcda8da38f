# The estimates of `plan`

## Options

| Option | Verdict |
|---|---|
| Time a trial step | Not built: it needs compiled kernels and the model in memory, and describes only this host. |
| The roofline alone | 350x too low for small steps. Printed as a bound. |
| The roofline plus costs per value and per worker | Chosen. |

Touched embedding rows assume Zipf keys, and are within 10% of the synthetic source. Traffic assumes that all
units are active, at 2 bytes a sum.

## Against real runs

Single runs on 16 loaded cores of one Zen 5 host, so processor time (summed over workers) stands in for wall time.
Each cell is the first estimate, then the measurement.

| Workload, batch, layout | Processor ms a step | MB per worker | Wire MB a step |
|---|---|---|---|
| dense, 4,096, 2 x 8 | 1,077; 1,559 | 841; 784 | 92; 16 |
| dense, 4,096, 16 x 1 | 1,589; 2,938 | 214; 196 | 185; 33 |
| dense, 65,536, 2 x 8 | 15,232; 17,959 | 1,611; 1,752 | 92; 85 |
| dense, 65,536, 16 x 1 | 15,744; 21,781 | 310; 418 | 185; 167 |
| embedding, 4,096, 16 x 1 | 275; 699 | 276; 257 | 27; 16 |
| embedding, 65,536, 16 x 1 | 2,464; 2,904 | 305; 378 | 44; 30 |
| small-step, 100, 4 x 1 | 9; 25 | 245; 125 | 0.7; 0.4 |

The guess of 1.5 ns per dense parameter and 2 ms for each worker and step was too low. They are now 5 ns and 6 ms,
fitted to these same rows, so the rows do not validate them. The other costs per value are estimates. Traffic is
overestimated where units become inactive.

## On real machines

The first model was within 1.5x, except dense at batch 4,096, which it predicted three times too slow. It had been given the
bandwidth of one link, and charged 2 bytes for every unit's sums, most of which are zero there.

With [direct exchange](direct-exchange.md) and a machine's real bandwidth, it was about twice too fast for five of six runs.
Three changes followed: 1.5 bytes a sum, which is near the traffic measured with all units active; 2.7 ns of processor
time per byte sent, from the loopback figures in ring-step.md; and 10% for each doubling of real machines, because a step waits
for the slowest. That last value was fitted to earlier dense and weekly runs, so only the embedding rows are a real check.
Times are in ms, with the measured bandwidth and a latency of 1 ms.

| Workload, batch, machines | Predicted | Measured | Ratio |
|---|---|---|---|
| dense, 4,096, 16 | 286 | 182 | 1.57 |
| dense, 65,536, 16 | 906 | 1,113 | 0.81 |
| embedding, 4,096, 16 | 52 | 89 | 0.59 |
| embedding, 65,536, 16 | 156 | 237 | 0.66 |
| weekly, 64 | 141 | 189 | 0.75 |
| weekly, 16 | 186 | 233 | 0.80 |

The share of inactive units cannot be known before training. So traffic stays an upper estimate (40 MB against 7 for dense at
batch 4,096), and the printed roofline, which uses it, can exceed the measured step: 191 against 182 ms there. The one-host rows
above were not checked again.

## With sampling, factors and rings

The model now takes its dense traffic from the same function that chooses the factor groups, and scales the backward GEMMs by the
expected share of kept samples. A hop costs seven mean latencies, because it waits for the slowest machine
([striped-rings.md](striped-rings.md)). That factor was fitted to the rows below, so they do not validate it. All jobs have numerics version 2. The
latency is 1 ms, and the bandwidths are assumed: 120, 200 and 270 MB/s for machines of 1, 2 and 8 cores.

| Workload, batch, machines x (workers x threads) | Predicted ms | Measured | Ratio |
|---|---|---|---|
| weekly, 65,536, 16 x (1 x 2) | 359 | 450 | 0.80 |
| dense, 4,096, 16 x (1 x 2) | 253 | 208 | 1.22 |
| weekly, 16,384, 128 x (1 x 1) | 197 | 218 | 0.90 |
| weekly, 65,536, 116 x (1 x 1) | 260 | 262 | 0.99 |
| 5m, 4,096, 116 x (1 x 1) | 135 | 125 | 1.08 |
| weekly, 65,536, 64 x (8 x 1) | 154 | 155 | 0.99 |
| weekly, 65,536, 64 x (1 x 8) | 174 | 155 | 1.12 |

With two disturbed machines the third row took 380 to 400 ms, which the model cannot know. Predictions made before any run:
212 ms for the weekly job on 512 one-core machines, 195 ms on 16 x (8 x 1), 162 ms for the 5m model on 1,000 machines, and 606 ms for dense at batch 65,536 on 16 x (1 x 2).

`--deadline` evaluates this model on 19 machine counts and up to four machine sizes, which takes about 2 s.

## With the hidden collective

The model now takes the busiest machine's and link's bytes from [group-sizes.md](group-sizes.md), and asks the step's own
functions whether rows are fetched and whether the next forward pass starts early. Its copy of the first rule had ignored that small tables are copied.
If the pass starts early, it hides up to 70% of the time in which the cores wait for the wire. A byte costs 9 ns and a frame 0.85 ms of some core.
With those costs explicit, a hop is four mean latencies instead of seven, and stragglers add 5% instead of 10% for each doubling.
The work around the GEMMs is 40% of the forward GEMMs; with 25%, one host of 24 threads was predicted at 0.62.

The constants of hops, stragglers, hiding and that work were fitted to the rows below, so the rows do not validate them. Machines have `--bandwidth 135 --latency 1`.

| Workload, batch, machines x (workers x threads) | Predicted ms | Measured | Ratio |
|---|---|---|---|
| weekly, 1,048,576, 64 x (1 x 8) | 401 | 400 to 480 | 0.91 |
| weekly, 262,144, 16 x (1 x 8) | 355 | about 320: the collective's 280, plus 40 | 1.11 |
| weekly, 65,536, 16 x (1 x 8) | 212 | 170 | 1.25 |
| weekly, 65,536, 64 x (1 x 8) | 138 | 116 | 1.19 |
| weekly, 65,536, 64 x (8 x 1) | 159 | 121 | 1.31 |
| weekly, 65,536, one host, 1 x 8 | 511 | 443 | 1.15 |
| *Measured at 38c67b3 or before:* | | | |
| weekly, 2,097,152, 512 x (1 x 1) | 681 | 816 | 0.83 |
| weekly, 65,536, 512 x (1 x 1) | 196 | 228 | 0.86 |
| weekly, 262,144, 4 x (1 x 8) | 715 | 832 | 0.86 |
| weekly, 65,536, 4 x (1 x 8) | 471 | 370 to 800 | 1.27 to 0.59 |
| weekly, 1,048,576, 3 x (1 x 8) | 2,970 | 2,996 | 0.99 |
| weekly, 65,536, 16 x (1 x 2) | 320 | 414 | 0.77 |
| weekly, 65,536, one host, 1 x 24 | 181 | 247 | 0.73 |
| dense, 4,096, 16 x (1 x 2) | 195 | 288 | 0.68 |
| dense, 65,536, 16 x (1 x 2) | 572 | 1,036 | **0.55** |
| dense, 65,536, 4,096 and 100, one host, 1 x 16 | 555, 52, 18 | 496, 69, 24 | 1.12, 0.75, 0.75 |
| 5m, 4,096, 999 x (1 x 1) | 166 | 150 | 1.11 |

The earlier model missed the one bad row by as much (555 ms). Predictions made before any run of this code, for the weekly job:
510 ms at batch 2,097,152 on 64 x (1 x 8), 450 ms at 1,048,576 on 512 x (1 x 1), and 593 ms at 262,144 on 5 x (1 x 8).

## The accuracy of `plan` in release 0.2

- The step time leaves out crashes, saves and start-up. It also leaves out reading from an object store. Its constants were fitted to runs on 4 to 512 machines. There it was 0.69 to 1.32 times the measured step of the weekly job, and 0.87 to 1.00 with the default check on 64 machines of 8 cores

  (the fastest run, where runs differed widely), and at worst 0.55 for another job.
