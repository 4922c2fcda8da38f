# Steps that wait for no one machine

## Problem

Each hop waits for its slowest machine. In traces of 64 machines, the median link had delivered its sums after 200 ms and the last after 330 to 450. About
ten machines were late more often than the others, in all six runs of five minutes. A prototype of bare hops had gained 30% from using only the half with the least steal time.

## Options

| Option | Built | Verdict |
|---|---|---|
| Samples and relaying only for prompt machines | Commit 1796f9a | Measured below, and removed |
| Two machines for each position on the rings | No | Not measured. It doubles the bytes, and a step of 65,536 already sends 4.6 MB at about 140 MB/s. Each task would have to accept either of two frames. |
| An empty slice for a slow machine | No | It still relays 40% of the sums. |

In the built design a worker reports the mean delay of its incoming frames, against the least delay that it has seen on each link. The leader averages each
machine's ratio to the median, and starts a generation in which the worst fifth only hold chunks.

## Measurements

64 machines of 8 cores, the weekly model, one cluster. Steps in ms.

| Batch | Machines on standby | Steps | Mean | Median | 99th percentile |
|---|---|---|---|---|---|
| 1,048,576 | 0 | 18 | 414 | 416 | 505 |
| | The 12 slowest, later in the same run | 83 | 410 | 385 | 666 |
| | 12, alternating between two sets, six generations | 12 to 21 each | 375 to 452 | 362 to 442 | 435 to 635 |
| 65,536 | 16, alternating between two sets, five generations | 35 to 106 each | 131 to 155 | 119 to 139 | 232 to 397 |

On another cluster, without standby, batch 65,536 had a mean of 152 and a median of 116. A change of roles stopped training for 1.3 to 2.7 s.

The mean gains 1% and the median 7%, both less than the drift, so the role was removed. Without the twelve, the traces had another late machine in almost every step.
The wrong guess was that lateness belongs to machines. Most of it is short stalls that move between them.

The alternating runs were a mistake of the experiment: it made the leader forget delays quickly, so that runs with and without standby would alternate. The leader
instead swapped one slow set for another. So batch 65,536 has no baseline on the same cluster. Stalls that move are the case for redundant positions, which remain untested.
