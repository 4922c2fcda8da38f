# Checks against flipped bits and faulty cores

**Problem.** One flipped bit in an activation or a gradient published wrong hashes; `verify` passed, and only
the replay failed. A use-after-free in factor unpacking did the same. A failed ring checksum kept the suspect
state in memory, and a mismatch before a generation's first step failed the job.

**Choices.** Only the chosen options were built; the costs of the others are estimates.

- *One balance per slice, not a checksum per row.* Producers add and consumers subtract in one statistic. It
  names the machine but not the value, which is all that recovery needs.
- *All coefficients are 1.* That is odd, so it sees any single flip, and it makes a gradient's total the product of
  two row sums. Two errors can cancel; random coefficients would cost a multiplication per value.
- *GEMM totals come from maintained sums of the weights.* An extra checksum row would cost a tile of 8 rows per
  block (8% at batch 100), and would not check the weights. Summing the weights in every step is a pass over them.
  Sums per chunk need no atomics when workers share the weights.
- *Recomputation takes whole slices in 1% of the steps, not 1% of the rows in every step.* With 128 rows per
  worker, one further row needs a pass over all weights and its own embedding rows. The price: a core that starts to
  fail is found up to 100 steps later, and those steps may be published. [row-checks.md](row-checks.md) reverses this choice.
- *The comparison precedes the exchange.* The weights are then still those of the step, so a third machine can
  recompute the disputed slice at once.

**What the harness found.** The first version missed 4 of 120 flips, none of them in a GEMM: cached digests of the
hash trees (2), the level sums, and the sample runs from which rank 0 hashes the ledger entry. The next missed the kept rows
before their first checksum, and the synthetic source's tables. Wrong guess: that resuming from disk removes a flipped bit. A flip in a table
of the source or of the held state survived, and failed the job after eight retries, so both are now rebuilt. With
`--recompute-fraction 1`, embedding sums waited unchecked for the exchange, and a flip there caused a false overflow.
Before those last two fixes, 4 of 200 flips at that setting failed (3) or stalled (1) the job; the stall's cause is unknown.

The results and their commands are in docs/internals/integrity.md.

**Cost.** Not measured on an idle host. On a busy one, with both commits running at once on the same cores
(`python -m benchmarks.goodput compare`, one run each), processor time per step changed by +6% for `small-step` on 1x1, and by
-1% to -22% for `5m` at batches 100 to 2,048, which shows the noise. The target of 5% is therefore not shown.

## Each checksum, and who is blamed

| Value | Check | When |
|---|---|---|
| Forward and backward GEMMs, and the weights that they read | The sum of all products equals (sum of the rows) . (sums of the weights). The weights' sums follow the owners' differences. | Each step |
| Activations, deltas and their exponents, backward products, kept rows, embedding keys | Produced minus used is 0, modulo 2^32 | Each step |
| Dense gradients, also those from exchanged factors | All workers' gradients add up to the sum over samples and layers of sum(deltas) x (sum(inputs) + 1) | Each step |
| Embedding and level-table gradients | They add up to the sum of their deltas | Each step |
| The shares of a pair's embedding gradients | The shares that its machines send add up to the whole that each has computed | Each step |
| Fetched embedding rows, which a slice and its check share | Those received have the checksum that a second holder computes from its own state | Each step, unless none is recomputed |
| Prefetched dataset pages, and the page hashes in memory | They match the dataset hash | Each step |
| Records, level tables, fetched embedding rows, embedding gradients, the tables of chunk offsets | The same word sum before and after their use | Each step |
| Biases, the output layer, the level tables' weights | Their bytes add up to a sum that follows the differences | Each step |
| Updated master weights and moments | All holders of a chunk have the same word sum | Each step |
| Sums and differences between workers | Checksums of the ring | Each step |
| Compute weights | They equal the holders' rounded master weights | Each save |
| Master weights and moments; ledger entries | All holders, or all workers, have the same hash | Each save |
| Master weights and moments of one holder | Their words add up to a sum that follows the updates | Each save and each new generation |
| Cached digests of the hash trees | The words of a tree add up to 0 | Each save and each new generation |
| Copied embedding tables, and the table that locates the compute weights | Their bytes add up to a sum that follows the differences | Each new generation, before it repairs them |

The last three need no second copy. So a generation that continues from memory has checked what a save would, even if a
chunk's other holders are gone.

Example: a sample has the deltas (2, -1) and the inputs (3, 4). Its weight gradients 6, 8, -3, -4 and its
bias gradients 2, -1 add up to 8, which is (2 - 1) x (3 + 4 + 1).

A worker's statistics count once plainly, and once multiplied by the index of the group whose positions they cover. So a machine that makes the same error in its slice and in its check is found too.

1. The step is discarded, with all state in memory. The processes of a suspected machine restart, which renews their kernels and tables.
   If the check names no suspect, all workers restart.
2. The job resumes from the saved step, and recomputes each slice of the next 16 steps. Each further failure before
   the next save quadruples that count, up to 4,096.
3. A machine is *blamed* if a checksum of its own memory failed, if its weights or its chunks differ from most others', or if
   two other machines contradict its result for a whole slice, its sum of that slice's gradients, its digest of a chunk or its weights hash. For that, the workers first
   undo the failed step and compute its slices again. Any other failed sum over all workers blames nobody, and nor do differing rows.
4. A machine that is blamed twice within a day is excluded for one to two days, also under later leaders of that run, and
   listed in `quarantined_machines`. `train` keeps a machine that it cannot do without. `exactring retire` makes the exclusion permanent.
5. Eight failures without a new saved step fail the job, because they point to a bug.
