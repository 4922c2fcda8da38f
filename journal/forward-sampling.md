# Forward sampling

## Problem

Under backward sampling a record costs 1 + 2 x 0.125 forward passes, so four fifths of the arithmetic are forward passes of records that are
then dropped. Computed twice, that alone takes the weekly job over ten minutes on 512 cores. A float experiment chose the records with a pilot
of 64 and 32 units, but that pilot read the main network's inputs: all embedding rows of all records, at their newest values.

Times below are from a busy host. Unless stated, they are processor times of one thread.

## Where the pilot gets its inputs, and when

A worker requests its rows a step ahead, and reads its records two steps ahead. To request only the rows of chosen records, it must choose by then.

| Option | Verdict |
|---|---|
| The main network's rows | Fetches eight times the rows. Not built. |
| The newest pilot, and a row exchange of its own after the choice | A collective on the critical path. Not built. |
| Three pilots that take turns | Each gets a third of the updates. Not built. |
| Earlier pilots in each worker's memory | A checkpoint would not determine the next two steps. |
| **Earlier pilots as a tensor of the state** | Chosen. |

With a lag of two steps, the choice is a part of reading, and neither the schedule of a step nor the checker knows of it. The history needs a copy from
one chunk to another, which have different holders. So the slice with position 0 contributes the next history as its *gradient*, and that tensor's update
is `master = total`. Routes, replicas, checksums, saves and hashes then treat it as any dense chunk. Four compute bytes share a value, which makes it a quarter of the size.

The pilot is a job of its own, which a second `SliceTrainer` runs. So it has no gradient kernels, no formats and no overflow proof of its own,
and its specification is one table. The multiplier goes into the sample weight, so the main network's kernels needed only an array of positions.

## The pilot's shape

`python -m benchmarks.pilot`: 1,250 steps of 16,384 weekly records, one seed, the mean of ten points of the run. The cost is the chosen share times the
variance of an error, which is the arithmetic for a given gradient noise.

| Pilot | Chosen | Variance | Cost |
|---|---|---|---|
| Knows the true probability | 14.8% | 1.119 | 0.166 |
| 128 and 64 units, tables of 2,048 x 4 | 15.4% | 1.150 | 0.177 |
| 64 and 32 units, 2,048 x 4: the first default | 15.2% | 1.154 | 0.176 |
| The same with 256 rows | 15.2% | 1.165 | 0.177 |
| The same with one row, so without keys | 15.5% | 1.205 | 0.187 |
| 32 units, 2,048 x 4 | 15.1% | 1.163 | 0.175 |
| **32 units, 1,024 x 2** | 15.1% | 1.161 | 0.175 |
| Untrained, which samples negatives uniformly | 16.4% | 1.787 | 0.294 |

The guess was that a larger pilot would pay, since it is so cheap. It does not: a probability that is rounded to a power of two needs no precise score, and a perfect
pilot would gain 6%. The chosen shape cost 0.184, 0.178, 0.174 and 0.175 at the rates 0.002, 0.004, 0.007 and 0.014. In 100 steps, 0.016 beat 0.008 (0.184 against 0.190). In 6,000 steps of 1,024, 0.0065 beat 0.001
(0.266 against 0.280). So the rate is 0.016, and falls with the root of the steps beyond 1,000. All this is one label, which is why the shape is a job key.

## The threshold, and a second stage

`benchmarks.large_batch` at scale 64 with Muon and hidden layers of 256, 256 and 128, seeds 1 and 2. The threshold was forced, since that batch alone would not reach it.

| Sampling | Forward | Backward | Arithmetic, in forward passes | Expected log loss above the optimum, % |
|---|---|---|---|---|
| Backward alone, 3/8 | 100% | 12.3% | 1.25 | 0.835, 0.874 |
| Forward alone, 3/8 | 12.6% | 12.6% | 0.38 | 0.870, 0.886 |
| **Both, 3/8** | 12.6% | 11.2% | 0.35 | 0.864, 0.884 |
| Both, 3/4 | 8.1% | 7.1% | 0.22 | 0.952, 0.962 |
| Both, 1 | 6.9% | 6.0% | 0.19 | 0.977, 0.986 |

The pilot costs 0.02% and saves 72% of the arithmetic. Backward sampling after it drops another ninth of the backward passes for nothing, so it stays on.
A threshold of 3/4 would save a further 36%, but costs 0.08%, which is more than the margin of equal quality. It is the key `sampling_threshold`, and was not measured at full size.

## What a record costs that is not chosen

The weekly network, a slice of 32,768, in ns for each record of the batch:

| Part | ns |
|---|---|
| The schedule and `samples_hash`, which work on runs | 8 |
| Reading: the synthetic source; a local dataset of 66-byte records with SHA-256, in blocks of 512 and of 16 | 81; 53 and 107 |
| The pilot's forward pass and the choice; with the first default | 140; 181 |
| Copying the chosen records, and loading the pilots | 33 |
| Training the pilot on the chosen records; with the first default | 128; 159 |
| For comparison: the main network's passes and gradients of the chosen 15% | 9,200 |

The roofline of the pilot's pass is about 30 ns: 51 lookups and 3,300 products. Alone and in cache, it takes 93, of which 15 are level tables, 22 embedding rows and 15 the layer. Two guesses were
wrong: summing the inputs in a second loop, against store-forwarding stalls, and a branch-free search for the shift together gave 92 ns, and were reverted.
A fused kernel would save 1% of the passes, and be a second definition of the forward pass. It was not built.

## When it pays

A step without and with the pilot, in ms, with 43 columns and AdamW. `numerics/pilot/cost.py` models this for `init`.

| Hidden layers | Batch | Default rate | Without | With |
|---|---|---|---|---|
| 64, 32 | 32,768 | 3% | 10.9 | 13.2 |
| 256, 128 | 1,024; 4,096; 32,768 | 3% | 1.6; 2.9; 16.5 | 2.3; 3.1; 12.9 |
| 512, 256 | 4,096; 32,768 | 3% | 7.2; 33.9 | 6.1; 18.9 |
| 512, 256 | 32,768 | 20% | 72 | 76 |
| 1,024, 1,024 | 512; 8,192 | 3% | 7.3; 45.6 | 7.5; 23.8 |
| 1,024, 1,024 | 8,192 | 20%; 50% | 73; 88 | 64; 93 |

`train` with default options on 8 reserved cores, the weekly network with tables cut to 300,000 rows, batch 65,536, in alternating runs of 24 and 36 steps: the mean step was 665, 703 and 738 ms in version 2, and
281, 285 and 336 in version 3. That is 2.37, 2.47 and 2.20 times, and 2.27, 2.33 and 2.13 in goodput with the last save. The arithmetic fell 3.6 times, but Muon's update takes 160 ms of processor time for each holder, whatever the batch.

## Bugs on the way

- A worker that fetches rows renumbers its categories, and the pilot trained on the new numbers. One process and the plain reference agreed; the random clusters did not. The chosen records now carry the pilot's own categories.
- The monotonic proof took the last two dense tensors for the level tables, so `export` failed for a constrained job with a pilot. Running every command on one such job found it.
