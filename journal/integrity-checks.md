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
