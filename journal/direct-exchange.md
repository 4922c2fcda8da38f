# Direct exchange instead of rings

## Problem

The weekly job took 0.30 to 0.43 s a step on 64 machines, and 16 machines were as fast as 64.

All figures here are from shared virtual machines whose network is a tunnel that runs on their own cores.
Times are medians over the last three quarters of 60 to 100 steps. Every run of one job ended with the same hash.

A timeline of 16 machines of 8 one-thread workers (370 ms a step) ruled out the first guesses:

| Guess | Finding |
|---|---|
| 8 workers and TLS saturate a machine | Cores were idle 34 to 55% of the time. |
| The summary tree is slow | 12 ms. |
| Embedding rows | 1.3 of 13.4 MB a machine. |
| Saves | About 150 ms every 20 s. They make the 99th percentile, not the median. |
| TCP settings | BBR or CUBIC, with or without slow start after idle: 10 MB to 15 peers took 62 to 66 ms in all four cases. |

Frames waited 56 ms on average on one link, and at most 26 ms on any other. `python -m benchmarks.network`, with all
16 machines sending at once, showed why:

| Peers of each machine | MB/s a machine: median (range) | 10 MB from every machine, and a barrier |
|---|---|---|
| 1 | 104 (39-229) | 230 ms |
| 2 | 188 (97-347) | 124 ms |
| 3 | 239 (151-368) | 89 ms |
| 6 | 289 (227-345) | 64 ms |
| 15 | 330 (243-414) | 57 ms |

The limit is per pair of machines. The first round had measured one peer and taken that for the machine's
bandwidth. A ring of four sends three quarters of a machine's bytes to one peer, so it ran at the pace of the worst pair.

## Options

The stand-in for 512 workers is 128 workers on 16 machines at batch 16,384, which has the same 128 samples a worker.
Single runs on one cluster:

| Shape | Step | 99th percentile | MB a machine |
|---|---|---|---|
| Rings of 4 | 347 ms | 569 ms | 17.2 |
| **Direct: groups of 8 machines, and of 4 workers** | **193 ms** | 240 ms | 16.2 |
| Direct: 8 machines, 8 workers | 203 ms | 262 ms | 16.2 |
| Direct: 4 machines, 8 workers | 197 ms | 535 ms | 16.3 |
| Direct: 16 machines, 8 workers | 206 ms | 262 ms | 16.0 |
| Direct: 8 machines, 8 workers, one wave | 189 ms | 271 ms | 16.2 |

Group sizes matter little once the slowest link is no longer the limit. Groups of 8 machines keep an eighth of the bytes on
any link and need two levels at 64 machines. Direct sums also have fewer terms than those along a ring, hence 6% fewer bytes.
The cost is connections: about 20 a worker in each direction instead of 8 at 512 workers. The rings stay available as
`python -m benchmarks.ring --shape rings`.

Later, with the changes of [link-io.md](link-io.md), two runs each: 161 and 161 ms as committed, 163 and 165 with groups
of 8 workers, 170 and 164 with two waves.

## Gateways

An owner's position in its machine selects the worker that carries the chunk on every other machine. The weekly job has
about 160 dense chunks, so on 64 machines each had two or three, on its first workers: three of eight workers did all dense
network work. Sixteen machines cannot show this. Placement now starts each machine of a row or column at another worker.
It was found by reading the routes. Over steps 16 to 60, one run without it took 216 ms, and two with it 211 and 218 ms: no
measurable gain. It stays, because it costs nothing and evens the load.

## Splitting by busy time

The split equalized the time in forward, backward and gradient kernels. A slow machine is also slow at packing, TLS and
updates, so it still finished last. It now equalizes the time in which a worker is not waiting. 16 machines of 2 cores,
alternating runs:

| Workload | Kernel time | Busy time | Busy time, and running ahead |
|---|---|---|---|
| weekly at batch 8,192, 2 x 1 threads | 291, 295 ms | 261, 268 ms | 251, 257 ms |
| dense at batch 4,096, 1 x 2 threads | 210, 200 ms | 198, 189 ms | 191, 181 ms |
| dense at batch 65,536, one machine on one core; mean step | 987 ms | 953 ms | does not apply |

At batch 65,536 the slowest worker is busy 24 to 28% longer than the mean, and it is another one in each step: the correlation
between consecutive steps is 0.15 to 0.35. Replaying the traces with dampings from 1 to 8 gained at most 1%, so it stays at 8.

Running ahead starts the next forward pass while the summaries travel, with a helper thread to pass them on. It gains 4%. It
delays the commit by a forward pass, so it applies only to slices that take under 100 ms. Its first version failed on an empty
slice; recovery hid that from the tests, and a review found it.

With one machine of 16 on one of its two cores, dense at batch 65,536 lost 10.1%, 2.1% and -0.2% of its goodput in three alternating
pairs of 36 steps, with another slow machine each time. A pair over the first 20 s lost 10.4%. The runs without a slow machine differ
by 8% among themselves, so the mean of 4% meets the 10% target, and single pairs do not always.

## Against the roofline

One cluster of 64 machines of 8 cores: a round trip of 2.0 ms, and 86 MB/s to one peer or 266 MB/s to seven (medians, all sending).
Over steps 16 to 60, the released version took 464 ms a step and this one 211 and 218 ms, with equal hashes. Over 300 steps the median
was 189 ms, at 9.5 MB a machine.

| Formula: bytes / bandwidth + hops x latency + 20 ms of compute | Roofline | Ratio |
|---|---|---|
| As in the first round: one peer's bandwidth, 28 hops of 2 ms | 187 ms | 1.0 |
| One peer's bandwidth, today's 9 hops of 1 ms | 140 ms | 1.35 |
| **Seven peers' bandwidth, 9 hops of 1 ms** | **65 ms** | **2.9** |

Only the last is a bound of the hardware, so the target of 1.3 is missed. The first round's 1.9 was measured against a bound
that was too high.

## Costs elsewhere

The released version against the one with these changes and the fused kernels, three alternating runs on one idle host: small steps
took 8.5, 8.7 and 6.5 ms against 7.7, 8.2 and 6.0. Recovery from a kill among 64 workers got slower: 0.69, 0.61 and 0.54 s against
0.76, 0.76 and 0.70 s, probably from the handshakes of the added links.

## What limits the step now

512 workers on an earlier cluster of 64 machines, 198 ms a step. Times are from the step's start, in ms; the forward pass ran ahead.

| Event | Median frame | Last frame |
|---|---|---|
| Sums leave a worker | 27 | 121 |
| Sums leave a machine | 57 | 150 |
| Differences leave a machine | 115 | 172 |
| A worker's summary leaves | 169 | 182 |
| The result arrives | 198 | 204 |

A worker uses 103 ms of processor time a step, of which about 20 depend on its samples: 35 in gradient tiles and packing,
13 in differences, 12 in the forward pass, 12 in embedding rows, 6 in splitting and forwarding frames, and the rest in reading
sockets. Each of a machine's eight workers writes, checksums and packs all 10M sums. The slowest machines were already down to
the minimum of 16 samples a worker, and still sent their last sums at 120 ms, against 65 for the median worker. After that come eight
dependent hops and the summaries: 80 ms.

Not built:

- **The Rice code.** A machine's 10 MB need about 35 ms of its network, overlapped with computation. Processor time is
  the limit, and the code would add to it.
- **Sharing activations and deltas inside a machine**, so that each worker computes an eighth of the tiles for all of its samples.
  From the kernels' times it would save about 20 of the 103 ms. Shared compute weights would save about 10 more.
- **No samples for the slowest workers**, which skips their tiles. The next slowest sent their last sums only about 10 ms earlier.

## A lost experiment

Seven variants ran on that cluster, among them the rings and the old placement. The results were on one machine, whose
copy failed, and the cluster was released before that was noticed. Only the trace above survived, so group sizes and waves
were compared on 16 machines only.

Since [striped-rings.md](striped-rings.md), rings are the default again, and this is `--collective direct`.
