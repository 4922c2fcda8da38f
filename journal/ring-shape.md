# The shape of the ring

The rings chosen here are now the shape `rings`. The default is [direct exchange](direct-exchange.md).

## Problem

A flat ring pays 2(N-1) hop latencies, and real machines take 2.2 ms a hop. A prototype with plain int32
all-reduce had shown 488 ms flat against 64 ms as 16 x 32 for 512 processes, and 67 against 21 ms for
16 machines. The shape also has to cover prime counts, uneven machines and holder-only workers.

## Options

`python -m benchmarks.ring W --machines 16xc --link-mbit 456`: 16 one-thread workers, TLS, links
capped at 57 MB/s, no added latency (this kernel has no netem). Single runs on a host with a load of
30 to 50 on 32 cores, so trust the bytes and read the times as rough. All runs ended with equal hashes.

| Shape | dense: bytes per parameter and machine | step | embedding: MB per machine | step |
|---|---|---|---|---|
| Textbook all-reduce (flat, all replicas) | 3.09 | 1,242 ms | 10.40 | 223 ms |
| All replicas, rings of 4 | | | 9.92 | 202 ms |
| Flat ring, 3 replicas | 1.81 | 763 ms | 6.06 | 172 ms |
| **Rings of 4, 3 replicas** | **1.68** | 753 ms | **5.57** | 163 ms |
| Rings of 2, 3 replicas | 1.63 | 744 ms | 5.40 | 239 ms |

64 workers on 8 machines, 5M model, no cap: rings of 4 took 148 ms a step and 2.5 core-seconds,
the flat ring 273 ms and 4.3 core-seconds.

## Choice

Rings of about four, as many levels as needed.

- The first plan was two levels near the square root. Short rings turned out to save bytes as well as
  hops: most frames belong to the first level, where a partial sum has few terms, so it needs fewer bits
  and touches fewer embedding rows. Rings of 2 save 3% more, but their one hop per level leaves
  nothing to pipeline; they stay reachable with `--ring-size`.
- Uneven counts need no special case. A short last ring takes the anchor's position modulo its size.
  Every worker still sends each partial sum once.
- Holders compute the differences themselves, so gather hops into a holder are dropped. With three
  machines and three replicas no difference crosses the network. With all replicas nothing is gathered,
  so the textbook all-reduce is the same code.
- Checksums, statistics and digests go up a tree with a fan-in of 8, not around the rings. They are on
  the critical path and small: 512 workers need 6 hops, where their rings would need 26.
- The summary waits for the gather. That costs the tree's latency once, and in return the differences
  are checksummed before the step commits.

With the coordinator's placement a worker has 7 incoming links at 16 and at 1,000 workers, and 10 at
512 workers on 64 machines. Building routes and tasks takes 4 to 40 ms. For 64 workers, a new ring with
TLS handshakes and the check of all compute weights took 0.29 s.

## A mismatch at a save is an error

The first design repaired compute weights at every check. At a save that would hide that the steps
since the last check may have used wrong weights, so only a generation's first check repairs.
