# One rule for the values that a worker decides alone

**The problem.** The checked step compared a slice's statistics, and plain totals of its gradient sums. A wrong index table moves sums without changing a total:
one flipped bit in `Layout.embedding_row_starts` gave a hash that all workers accepted. Earlier fixes had each added a checksum for one array.

## Options

| Option | Result |
|---|---|
| A checksum over everything that a worker holds | Not built. A worker reaches about 350 kinds of small values, constant and changing, and a table that is wrong when it is built would pass. |
| The checker computes all gradient sums | Not built. That is a sixth matrix product beside five, and with factor exchange no worker has a slice's sums. |
| The checker predicts a checksum by position from the factors | Chosen. |

## The rule

Every value that enters the state is derived on a second machine, from that machine's own tables. Then it does not matter which table or object is wrong.

- **Gradients.** A dense value's key is a row key times a column key. So a hidden matrix's checksum is the sum over samples of (keyed sum of deltas) x (keyed sum of inputs), which costs O(fan-in + fan-out) for each sample.
  The other dense sums and the embedding rows are checksummed directly, so a checker now also adds up its embedding deltas. The checksum is one of the statistics, which both machines must agree on. The reporters compute it again from the totals that they apply.
  It replaced the check of a pair's embedding shares.
- **Differences.** All workers could apply one owner's wrong differences. A save would find that, but a change of the membership repaired the compute weights first. The second holder now states their checksum.
- **Repairs.** All workers were repaired to one reporter's rounding. The second holder now rounds too.

The keys have 16 bits, so that a tile's keyed sum fits int32. A flipped factor is missed only if the sample's other keyed sum is 0. With plain sums that was about one sample in a thousand (estimated).
The plain totals stay, because they name the faulty machine.

## Cost

Processor time for each step of three one-thread workers in one process, with overlapped checks, in four alternating pairs on a host with a load of about 80. The hashes were equal.

| Model, batch | Before, ms | After, ms |
|---|---|---|
| 96 x 64, three tables, 4,096 | 19.8, 23.7, 19.9, 21.1 | 27.1, 26.0, 27.8, 23.1 |
| 256 x 128, 26 tables, 16,384 | 92.9, 90.3, 96.6, 80.8 | 91.0, 110.7, 91.7, 96.2 |
| 2,048 x 2,048 x 512, forward sampling and Muon, 16,384 | 555, 545, 550, 557 | 539, 537, 553, 548 |

## What the campaigns did not show

Random flips of small values gave no wrong hash before the change either: 500 in a running `train`, and 694 in single steps. Each wrong hash was found by reading the code and planting the value. So a campaign without one says little.
