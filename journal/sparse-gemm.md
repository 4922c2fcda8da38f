# Skipping the zeros of the activations

**Problem.** The forward GEMM ran at the processor's peak, and was 62% of a weekly sample. Only fewer multiplications could help.
Processor time of one Zen 5 thread in us a sample, for a slice of 2,048 of which 12% run backward:

| Stage | Before | Dense roofline |
|---|---|---|
| Schedule, synthetic source, row numbering, embedding sums | 0.5 | |
| Forward | 28.3 | 24.9 |
| Backward, with packing | 4.7 | 3.1 |
| Weight gradients | 4.6 | 3.1 |

So the source, the gathers and the level tables were not worth touching. [slice-speed.md](slice-speed.md) had rejected skipping dead units as
a gain for sick models only. But half of a healthy model's activations are zero too, and more at the rates of large batches.

| Weekly model | Non-zero inputs of layers 1, 2, 3 | Non-zero quads | Used by 6 consecutive rows | By 6 similar rows |
|---|---|---|---|---|
| A: rate 0.0009, 600 steps of 32,768 | 48, 49, 48% | 92, 93, 93% | 97, 85, 73% | 90, 80, 70% |
| B: rate 0.003, 800 steps of 32,768 | 41, 26, 28% | 88, 71, 74% | 94, 60, 56% | 84, 51, 46% |
| C: rate 0.004, 2,500 steps of 16,384 | 28, 13, 12% | 73, 42, 40% | | 67, 24% |

C loses most units of its upper layers, so it is no model to aim for. Skipping whole quads, the first idea, would gain little on any of them.

## Options

`vpdpbusd` runs on two of Zen 5's four vector ports. Interleaving any four rows of weights into quads takes eight shuffles for 64 columns,
which fit the other two. Times are those of a 2,048 x 2,048 layer and about 250 rows, relative to the dense tile, on a busy host.
All but the last three rows are from hand-written assembly outside the product.

| Variant | B, layer 1 | B, layer 2 | Note |
|---|---|---|---|
| 1 row x 128 columns, weights in L1 | 1.20 | 0.65 | The ports allow 0.63 and 0.39 |
| The same, adding the weights of equal activations first | 1.05 | 0.78 | Needs weights below 64, and a sort of each row |
| 2 rows x 128 columns, weights in L1 | 0.93 to 1.13 | 0.59 to 0.65 | The ports allow 0.65 and 0.40 |
| 3 rows x 128 columns, weights in L1 | 0.98 to 1.05 | 0.57 to 0.72 | |
| 6 rows x 64 columns, weights in L2 | 1.06 | 0.70 | No blocking of the summed dimension |
| Winograd's inner product, which trades half of the multiplications for additions | 0.87 to 1.00 | the same | The ports allow 0.75; needs small operands |
| 6 similar rows x 64 columns, with grouping and unpacking | 0.98 | 0.65 | |
| **The same, prefetching the weights into L1** | 0.96 | 0.62 | Chosen |
| The same with 5, 4 and 3 rows | 0.97, 1.05, 1.19 | 0.62, 0.63, 0.69 | |

The wrong guess was that the ports set the limit, which favours one or two rows. Those variants ran at 1.5 to 3 times that bound, probably
for their short loops and the traffic of their accumulators. Six rows stay within 1.2 times their kept share, and comparing the
rows' first 512 inputs wins back half of what larger groups lose, for 1% of the layer's time. Comparing all inputs would keep 1 to 2% fewer.

The weights keep their layout: each block unpacks 64 columns at a time, for 3.5% of a step. Blocks of 128 to 512 rows were within 4%.
The backward GEMM uses the same tile, since a delta is zero where its activation is.

## Result

Processor time a sample, alternating step by step with 38c67b3 in three pairs of processes, with equal losses. The new code includes the
[recomputed rows](row-checks.md), which take 2 to 3%.

| Model, slice | Before, us | After, us | Ratio |
|---|---|---|---|
| A, 2,048 on one thread | 42 to 44 | 42 to 52 | 1.00, 1.00, 1.02 |
| B, the same | 39 to 45 | 34 to 40 | 0.87, 0.82, 0.85 |
| C, the same | 42 to 45 | 28 to 30 | 0.67, 0.67, 0.68 |
| B, 16,384 on 8 threads | 46 to 48 | 37 to 39 | 0.83, 0.78, 0.82 |

The dense workload stays at 49% non-zero activations at its default rate, and only its upper layers skip: its forward pass takes 0.97
of the time. Where nothing is skipped, a forward pass takes 1 to 3% longer than before, and 6 us more for a small block. Compiling the model's
kernels takes 90 s instead of 73, which includes those of the overlapped forward pass.

## Not built

- Strassen's algorithm for the layers that stay dense. Activations and weights are small enough for one level, but its operands
  overflow L2, and the estimated gain was 3 to 4% of a step.
- Skipping zeros in the weight gradients, 12% of a step. A chunk is only 256 columns wide, so grouping its units would cost about half of what it saves.
