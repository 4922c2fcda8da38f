# GEMM kernels in Numba

Unless stated otherwise, figures are from a shared AMD EPYC (Zen 5) virtual machine whose speed varied by
a factor of two from minute to minute. Variants were therefore alternated inside one run.

## Why Numba

The project is Python only, and an integer GEMM has to beat PyTorch's bfloat16 by a wide margin.

| GEMM, GOP/s per core | Alone | 16 cores busy |
|---|---|---|
| uint8 x int8 from a Numba intrinsic | 630 to 810 | 559 |
| `torch._int_mm` (oneDNN) | 600 to 750 | |
| PyTorch bfloat16 | 340 to 380 | 241 |
| NumPy float32 | 180 to 190 | 133 |
| NumPy int64 | 0.8 | |

oneDNN is as fast, but it would put PyTorch into every worker, and it saturates without VNNI. A Numba
intrinsic can emit any LLVM IR, releases the GIL and is cached on disk.

## Tile shape and prefetching

Rows x depth x columns, with weights from memory. Each cell is GOP/s without and with a software prefetch
of the next weight panel, which the tiles of a row block share; medians of 8.

| Tile (rows x vectors) | 24 x 2048 x 1920 | 120 x 2048 x 1920 | 240 x 2048 x 1920 | 240 x 1024 x 960 |
|---|---|---|---|---|
| 6 x 4 | 399, 552 | 664, 704 | 690, 707 | 681, 712 |
| 4 x 4 | 415, 492 | 646, 692 | 677, 710 | 672, 714 |
| 8 x 3 | 376, 578 | 620, 699 | 687, 714 | 685, 718 |
| 12 x 2 | 285, 569 | 604, 686 | 684, 714 | 674, 714 |
| **8 x 2** | 318, 538 | 614, 675 | 688, 720 | 671, 716 |

The guess was that the usual 6 x 4 would win. The shape hardly matters and the prefetch does, so the tile
is 8 x 32 values: it divides a 256 x 256 chunk, and narrow layers waste less padding.

With depth 256 every shape fell to about 400, because the int32 results went to a buffer larger than L2.
The forward pass therefore finishes each tile (bias, residual, dropout, clipping) while it is in L1. The
backward pass cannot: it needs a row's maximum before it rounds. Its two extra passes take 5% of the
embedding workload's time.

## One generator, three back ends

A back end only supplies the step "add four uint8 x int8 products to each int32 lane". Loops, layouts and
all per-value work are shared, and all supported back ends are compiled into each kernel, so one process
can compare them.

- AVX2 widens even and odd bytes to 16 bits for `vpmaddwd`. `vpmaddubsw` would saturate. Compiled for
  Haswell, its register blocks reach 119 GOP/s (4 x 2, kept), 117 (2 x 2), 108 (2 x 4) and 104 (8 x 1).
  Widening is 14 of 46 operations. Operands widened in memory could save those, but need a second set of
  layouts; not built.
- The portable back end was planned as float32 BLAS in exact blocks. The same step as generic LLVM IR turned
  out to be enough: LLVM selects the target's widening multiply-add. It reaches 116 GOP/s compiled for
  Haswell, and 58 for plain SSE2.

Dense workload, batch 4,096, one core, samples/s in three concurrent runs. The kernels are compiled for
Haswell; their figures leave out the optimizer, which is below 1% here.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `avx2` | 913 | 854 | 721 |
| `portable` | 808 | 847 | 856 |
| PyTorch float32 restricted to AVX2 | 570 | 579 | 487 |

## Signs

`vpdpbusd` takes one unsigned and one signed operand. Activations are unsigned, but deltas, first-layer
inputs and weights are all signed. The weights that meet signed operands are stored with 128 added, and
128 times the row's sum is subtracted afterwards. Adding the offset to the other operand instead would
need column sums of the weights, recomputed every step.

## Per-value work

Numba widens scalar integers to 64 bits, so its loops vectorize unpredictably. `kernels/ir/vectors.py` gives
kernels a 16-lane int32 type with operators instead. The epilogues read like scalar code and are generic
IR on every target. All network kernels compile in 18 s on one core; the largest takes 5 s.
