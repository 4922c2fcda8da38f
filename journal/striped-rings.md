# Striped rings

## Problem

The default collective had become [direct exchange](direct-exchange.md), because a grid of rings took 1.8 times as long. The
default must be a ring. The cause was known: bandwidth is limited per pair of machines, and a one-way ring sends three
quarters of a machine's bytes to one peer. A prototype on 64 machines matched direct exchange with six shuffled grids of rings
of four, used along both arcs: 194 against 214 ms for 20 MB.

Two more needs came from 1,000 machines. A first packet to a new peer can take seconds there, so a membership change must keep
most links. And routes are computed in each change, so they must be cheap.

## Options

| Option | Verdict |
|---|---|
| Shuffled grids, as in the prototype | Not built. The shuffles depend on the machine count, so one loss changes all links. |
| One aligned grid, with rotated axes | Not built. A loss shifts all later machines into other rings, and a prime count leaves short rings with more load. |
| **Rings of fixed strides over all machines (a twisted torus)** | Chosen. One tree of offsets serves every root, so any count is even. Over 85% of the links survive the loss of one of 1,000 machines. |

`direct` and `flat-ring` became other trees of offsets, so the three collectives share all code but one function each.

## Measurements

Median step in ms, single runs of 30 to 90 steps, on shared virtual machines whose network is a tunnel on their own cores. Their
speeds differ by a factor of 2. The jobs have numerics version 2.

| Cluster, job | Direct | Rings of 3 | Rings of 4 | Rings of 5 |
|---|---|---|---|---|
| 16 x 2 cores, dense at batch 4,096 | 204 | 208 | 217 | 219 |
| 16 x 2 cores, weekly | 415 | 446 | 450 | |
| 128 x 1 core, weekly at batch 16,384 | 389 | 402 | 381 | |
| 64 x 8 cores with 512 workers, weekly | 155 | 172, 138 | | |

The first two rows ran with the bug of [factor-exchange.md](factor-exchange.md), which changed values but not the work.

Rings of three won: per factor of e in the machine count they need 0.9 hops and 1.8 frames, against 1.4 and 2.2 for rings
of four. In a ring of three both arcs are one hop long. What separates it from direct exchange is then only the fan-in: two
neighbours per hop, which pass on what they have added up, against seven peers. The last ring has up to four members.

## A wrong guess: hops

The run on 128 machines was meant to show that fewer hops win. It did not: the gather took 90 ms with 3 hops and with 7.
The next three runs on the same cluster all took 218 to 231 ms, whatever their settings. In the first three, two of the 128
machines lost 165 to 234 ms of each step to other guests of their hosts, and in the later ones at most 73. Every machine relays at every stage, so the
step follows the processor time that the worst machine needs.

That time was 118 ms a step on a mean machine, of which the worker's process used 63 and the network stack the rest, for only
2.3 MB in 76 frames. Groups of 8, 25 and 32 machines were equally fast (231, 218, 222 ms), although 8 sends 1.2 MB more and 17 frames
fewer. So a frame costs about as much as 70 KB, or 0.85 ms. This is an estimate from those runs, not a direct measurement. The changes that followed cut frames:

| Change | Dense frames per step at 128 machines, before |
|---|---|
| Relays inside large factor groups | 24 of factors |
| Biases, the output layer and level tables have the same holders and one stripe | About 6 of the 9 partial sums |
| Differences take one stripe, and eight times larger frames | 21 of differences |

With them a worker among 512 one-core machines receives about 30 dense frames and 25 others (counted from
the routes). Their effect on one-core machines was not measured by itself. Routes and the task graph take 57 ms of processor time at 1,000 machines.

## What limits 512 workers now

64 machines of 8 cores, the weekly job, 110 to 150 steps a run, in this order on one cluster. Runs of equal length ended with equal hashes. A machine sent 5.2 to 5.8 MB a step.

| Variant | Median step, ms | 90th percentile | Slowest |
|---|---|---|---|
| Rings, 8 workers of 1 thread | 172 | 211 | 384 |
| Rings, 1 worker of 8 threads | 155 | 202 | 411 |
| Direct | 155 | 198 | 468 |
| Rings, polling the sockets for up to 30 ms before sleeping | 128 | 171 | 466 |
| Direct, groups of 16, embedding rows in 3 levels instead of 6 | 149 | 201 | 388 |
| Rings again | 138 | 167 | 417 |

The two equal runs differ more than any two variants, so none was adopted. Polling may be worth a longer test, but it takes the core from everything else.
The goal of 65 ms is missed, and so is 2.5 times the released 255,000 samples/s: these steps are 1.5 to 1.9 times. The run of the released version on this cluster
was lost, so that ratio compares two clusters. The roofline is 36 ms.

In the first run a worker used 40 ms of processor time a step, down from 103, and the cores were idle 65% of the time:

| Event, in ms from the step's start | Median worker | Last worker |
|---|---|---|
| The group's factors have arrived | 26 | 57 |
| Tiles and partial sums are done | 49 | 126 |
| Totals are applied | 79 | 134 |
| Differences are added | 139 | 151 |
| The machine's workers have met, and the next forward pass is done | 168 | 175 |

Each of about 15 dependent hops costs 10 ms, where the network needs 1. In the second run, one machine lost 40% of its cores' time to other guests of its host, and seven lost
over 90 ms a step, summed over their cores. Every machine relays at every stage, so each hop waits for the worst one. The next gain must come from keeping such machines
off the path, or from overlapping whole steps with a delayed gradient. Fewer bytes will not give it.

## Not built

- **Sending the next step's factors before the result arrives.** It would hide 15 to 30 ms on one-core machines. But a total would no
  longer prove that every worker has entered its step, and recovery relies on that.
- **TLS through memory buffers**, for one system call per frame and not three per record. Sockets take 85 of 450 ms on 16 machines of 2 cores, part of
  it while the tunnel has the core. The gain was guessed at 25 ms.

## The routes that resulted

The default is a ring reduce-scatter and all-gather on a torus. Machines are numbered in name order, and the
ring of *stride* s connects machine i to i - s and i + s, modulo their count. A chunk's *root* is the machine at which its sums meet. A sum first takes at most one hop on the ring of stride 1,
in the nearer direction, to a machine whose distance from the root is a multiple of 3. The rings of strides
3, 9, 27 and so on follow. For example, among nine machines with the root 4, machines 0 and 2 send to 1, machines 3 and 5 to 4, and machines 6 and 8
to 7. Then 1 and 7 send their sums to 4, on the ring of stride 3.

- **Stripes.** One link is slower than a machine's network, and the first ring carries two thirds of the bytes. So the chunks
  are spread over *stripes*, which take the rings in rotated orders. Up to 243 machines, further stripes multiply all strides by a number
  that is coprime to the count. Among 64 machines, the busiest of 16 links then carries a tenth of a machine's sums.
- **Any count.** All machines have the same role up to a rotation, so a prime count is as even as any other.
- **Stable links.** Above 243 machines, strides do not depend on the count. When a machine leaves, only the links across it change.
- **Workers of one machine** first reduce on rings of their own, so a machine sends each sum once.

### Measuring

    python -m benchmarks.ring dense --machines cccccc ccccc ccccc --factor-group-size 0
    python -m benchmarks.ring dense --machines 16xc --link-mbit 456 --collective flat-ring --replicas all

The script runs real steps without coordinator or saves, and prints time, processor time and bytes.
`--factor-group-size 0` turns the factor exchange off, and `--stripes` sets the least number of stripes. `plan` predicts a step from a network's bandwidth and latency.
