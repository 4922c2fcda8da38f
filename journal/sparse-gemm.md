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

## Pairs of rows in the lanes

This replaced the groups of six, which gain nothing at 50% zeros. The lanes are now rows, and not columns: `vpermb` picks each lane's own four
weights from 64 consecutive ones of one column. So only the rows that share a lane must share their zeros.

The wrong guess was that the shuffle is free. On Zen 5 it shares a port with `vpdpbusd`, so the two have three ports. Times are of a loop in C outside
the product, relative to the dense tile; the shares are of the steps that remain, with sorted lanes.

| Rows in a lane | Time of a step | Share in layers 1, 3, 5 of the dense model after 25 steps | In layers 1, 2, 3 of model D, below |
|---|---|---|---|
| 1 | 1.63 | 0.52, 0.50, 0.51 | 0.47, 0.40, 0.40 |
| **2** | 1.19 | 0.73, 0.64, 0.61 | 0.62, 0.52, 0.48 |
| 3 | 1.09 to 1.17 | 0.84, 0.72, 0.66 | 0.72, 0.59, 0.52 |
| Groups of six, as before | 1.2 | 0.96, 0.82, 0.73 | 0.86, 0.69, 0.59 |

The three products are within 10% of each other, and 32 rows divide the blocks. Further choices:

| Question | Result |
|---|---|
| Windows that do not overlap | A step waits for the fullest of 16 lanes: 0.63 instead of 0.52 of the steps, with one row in a lane |
| A strip with each weight once, and unaligned loads | Equal in the C loop. In a slice, the forward pass took 0.97 of the former time, against 0.89 with aligned copies. |
| Tiles of 6 x 64, 12 x 32 or 8 x 48, or operands in L1, for the dense kernel | All within 5% of the 8 x 32 tile, which is within 4 to 12% of a loop without loads |

Pairing and compressing take 6% of a dense 2,048 x 2,048 product of 256 rows, and the strip 5%. That is more than before, so the sparsest layers gain nothing.
Processor time of one thread on a busy host, as the median ratio to the groups of six over 48 to 64 alternating slices, with equal statistics:

| Model, slice | Non-zero inputs of layers 1, 2, 3 | Forward | Backward | Whole slice |
|---|---|---|---|---|
| D: weekly at rate 0.001, 600 steps of 16,384; 2,048 | 44, 38, 38% | 0.89 | 0.97 | 0.91 |
| D; 128 | | 0.91 | 0.91 | 0.93 |
| E: weekly at rate 0.003, 800 steps of 16,384; 2,048 | 33, 16, 19% | 0.95 | **1.13** | 0.97; 1.01 in the third of the slices with the fastest cores |
| Dense, 25 steps of 8,192; 2,048 | 49, 50, 49% | 0.93 | 0.91 | 0.94 |

Intel processors have two ports for these instructions. Their threshold is derived from that, and was not timed.

## Not built

- Strassen's algorithm for the layers that stay dense. Activations and weights are small enough for one level, but its operands
  overflow L2, and the estimated gain was 3 to 4% of a step.
- Skipping zeros in the weight gradients, 12% of a step. A chunk is only 256 columns wide, so grouping its units would cost about half of what it saves.

## When the kernel is chosen

With AVX-512 VBMI, VBMI2 and VPOPCNTDQ, `vnni` also skips zero activations and deltas, which changes no sum. It pairs rows with
similar zeros, and multiplies only the inputs that a pair uses. Each block of rows chooses that for each layer if about a quarter of the
products drop out (40% on Intel processors), the block has 64 rows, and the layer has 2^19 weights and sums over 512 to 4,096 inputs. So the speed of a job
depends on its weights, and usually rises as it trains.
