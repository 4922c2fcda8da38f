# A few rows in every step, and what a new generation trusts

**Problem.** Whole slices were recomputed in every 100th step, so a core that began to miscompute could publish 100 steps. A
generation that continued from memory also repaired wrong compute weights in silence, and could copy the only wrong replica of a chunk.
One injected flip, in the table of chunk offsets, had published a wrong hash.

## Which rows, and when

Only the chosen option was built; the others were rejected on paper.

| Option | Verdict |
|---|---|
| Send the GEMMs' int32 products, and recompute only the elementwise code. It needs no weights, so it could run at any time. | 53 KB a row instead of 237 bytes. The products are gone by the time a row is known to be kept, and the hot loops would need a second path. |
| Choose the rows beforehand, and add them to the checker's own slice. That saves a pass over the weights. | Which rows run backward is unknown beforehand, and so is the thread that takes a block. The checker would also have to fetch their records and embedding rows. |
| Check only the steps that are saved | The workers decide that after the step, when its weights are gone. A burst between two saves would pass. |
| **Send the inputs after the backward pass; the checker runs them before its weights change** | Chosen. The rows leave before the gradients, so they arrive before any update that depends on them. |

- The verdict is a count in the summary. The first version raised on the checker, but then a damaged frame of differences would fail one worker a
  step before the checksum failed all, and name the wrong cause.
- Two workers cannot say who is wrong. The recomputed steps after a failure do, with a third machine. Their count now grows, since a fault
  that recurs 20 steps after the save would never have been blamed.
- The checker is a second `MicroBatch` whose embedding tables are the received rows, so it needs no kernel of its own.

**Cost.** Processor time on a busy Zen 5 host. The earlier guess was right that few rows cost a pass over all weights; it was wrong that this is too much.

| Shape | Check | Share |
|---|---|---|
| Weekly, 128 samples on one thread | 1.3 ms | 14% of the slice's arithmetic; 0.5% of the 247 ms that a step took on 512 such machines |
| Weekly, 2,048 samples on one thread | 1.3 to 1.8 ms | 2 to 3% of the arithmetic |
| Dense, batch 4,096; 5M, batch 4,096 | 3.1 ms; 1.0 ms | 0.5%; 0.9% of both holders' step |
| Dense, batch 100 | 3.3 ms | 2.3% |
| `small-step`, batch 100 | 0.43 ms, and 0.08 ms with warm caches | **6.5%**; nearly all of it is Python |

A lone worker could skip most checks of such tiny steps, but then its saved steps would not all be checked. It does not.

**Cheaper calls.** With warm caches the tiny check took 41 us: 8 for Numba to inspect its arguments' types, 7 to sum level gradients that it then discards, and 9 in Python.
Between a step's other work each part takes five to seven times as long. Processor time a step, with the selection of the rows:

| Change | `small-step`, us | Share of both holders' step |
|---|---|---|
| Before | 414 | 5.4% |
| The checker reuses its arrays, and the passes share their derived keys | 341 | 4.4% |
| It calls the compiled kernel directly, and sums no gradients | 215 | 3.3% |

Switching off the row check, the word sums and the holders' comparison in every other ten steps then saved **5.1, 5.3 and 7.3%** of the processor time in three runs, and 2.6 to 7.4% of the
fastest tenth's wall time. The rest is about 25 calls that each sum a small array. Before the last change, the same switch saved 5% of the dense step at batch 100 (one short run).
The checksums inside the kernels cannot be switched off. In profiles they take 2.5 to 3% of the dense step at batch 100, and about 2% at 65,536.

## State that a generation inherits

Comparing the survivors at the start of a generation is not enough: often one holder is left, and a failed step leaves the compute
weights half updated, so they are expected to differ. Each value therefore has a sum that follows its legitimate changes.

- The update kernel returns the sum of the words that it wrote: about 15 more operations on 360. The holders' sums cancel in the summary, so they are compared in
  every step, and each holder reads its state back against them at a save and in a new generation.
- Biases, the output layer and the level tables are 40 KB, and are summed in every step. Copied embedding tables are too large for that.

## What the injector found

Before these checks, 1,040 flips in arrays gave one wrong hash, and 180 with `--recompute-fraction 1` gave none.

| Code | Flips in arrays | Failure | Fix |
|---|---|---|---|
| First version | 400 | 3 failed the job. A flip in the weights' table of locations survived every recovery, as a `MemoryError`. | It has a checksum, so the worker replaces its weights. |
| Second | 500 | 1 wrong hash. Embedding sums waited for a peer after their total was taken, and were checksummed only once sent. The overlapped step had widened that window. | The trainer keeps a checksum until the exchange has its own. |

Two stalls were, or probably were, the harness's. It no longer kept its machine from being excluded, after that rule had moved. And once a flip
crashed its worker, the job resumed within 0.3 s, but the harness timed out: a crash between two renames loses its response. That run's status
was not kept, so the second cause is unconfirmed. The final counts are in docs/internals/integrity.md.

## The rows that are checked, and the chance of detection

### A few rows in every step

This check runs in the steps that are not recomputed. It does not cover the pilot: only a recomputed slice finds a wrong choice of records.
After its backward pass, each worker picks some of the rows that ran backward, and sends a checker their inputs: levels,
embedding values, label, weight and position, 237 bytes a row in the weekly job. The checker runs them forward and backward
before it changes its own weights, and compares a digest of each row's loss, inputs and deltas in every layer.
The verdict travels in the step's summary. So a step with a differing row is never committed, and the check adds no hop.

For each thread, the checker gets *r* of the rows that the thread ran forward, and *r* of those that it ran backward. If the thread ran fewer, it gets all.
The choice is pseudo-random and changes with the step.

| Worker | *r* |
|---|---|
| One thread | 8 |
| Several threads, with up to 1,535 samples each | at least 2 |
| Several threads, with 2,048 samples each or more | at least 4 |

A core that gets a share *p* of its rows wrong fails each step with probability 1 - (1 - *p*)^*r*. With *r* = 4, it is caught after 3 steps on average if *p* is 10%, and after 250 if *p* is 0.1%.

With F below 1, a wrong hash is published only if every step from the first wrong row up to the next save passes. A single wrong row among a
thread's *k* backward rows is caught with probability *r* / *k*.

This checker is on another machine unless one machine has most of the computing workers. With F = 0, a lone computing worker checks itself,
on whichever of its threads are free. With one thread, that finds only errors that do not repeat.
