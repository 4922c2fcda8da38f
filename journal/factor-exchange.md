# Factor exchange

## Problem

The weekly job did 223,000 samples/s on 128 cores and 255,000 on 512. Each machine sent 20 MB of sums a step however few samples
it had, and each of its eight workers wrote, checksummed and packed all 10M sums.

## Options

| Question | Options | Choice |
|---|---|---|
| How to cut the tiles | Each layer into g parts; or all layers together | Together. A machine then has one large rectangle in one layer. For the weekly job's 152 tiles, 64 in each large layer, that needs about 1.5 times fewer factor bytes for the same sums (computed). Each layer still decides whether it takes part. |
| Wire format | Rows of samples; or the GEMM's packed quads | Quads. The backward pass needed no change, and the receiver only sorts quads by exponent. Padding rows are zeros, which cost a mask bit each. |
| Masking zeros | A new byte codec; or the codec of the differences | The existing one, which masks zeros and drops unused bits. |
| Workers of one machine | Shared memory; or local links | Links. A worker gets about 1 MB a step from its siblings, under 1 ms, so shared memory had little to gain and was not built. |
| Prime counts | A partition per group size; or one for all groups | One. Later changed; see [group-sizes.md](group-sizes.md). The extra machine of a larger group has no tiles, which wastes at most 1/g, and the rings run over equal parts. |
| Tile shares that follow speed | | Not built: it needs a new task graph for each change. Slices follow speed, and with sampling the tiles are a tenth of the multiplications. |

Python touched every chunk of every frame before. Factor frames have up to several hundred parts, so parts now live in a table of
addresses, and kernels split and join frames.

## Measurements

Median step, single runs, numerics version 2; the machines are those of [striped-rings.md](striped-rings.md).

| Cluster, job | Machines in a group | Step, ms | MB per machine |
|---|---|---|---|
| 16 x 2 cores, weekly | No exchange | 483 | 22.3 |
| | 4 | 450 | 14.3 |
| | 8 | 416 | 15.7 |
| 128 x 1 core, weekly at batch 16,384 | 8 | 231 | 3.5 |
| | 25 | 218 | 2.3 |
| | 32 | 222 | 2.3 |
| 64 x 8 cores, weekly, 8 workers a machine | 8 | 172, 138 | 5.7 |
| The same, 1 worker of 8 threads | 16 | 155 | 5.2 |

So eight workers now cost about as much as eight threads. The cost model's constants are estimates from these runs. Near its
choice the step time is flat, and on 16 machines it may choose too small a group.

Version 1 jobs on one idle host of 32 cores, `train --workers W --threads T` at learning rate 0.00001. Median step in ms, and the range of three alternating
runs. The hashes are equal. The later build has all other changes up to it too.

| Workload, batch, W x T | 2dec89c | 200a65e |
|---|---|---|
| dense, 4,096, 16 x 1 | 717 (696-729) | 627 (614-644) |
| dense, 4,096, 3 x 8 | 320 (304-359) | 326 (315-329) |
| dense, 16,384, 16 x 1 | 2,162 (1,837-2,218) | 2,050 (1,936-2,156) |
| 5m, 4,096, 8 x 1 | 198 (194-214) | 121 (115-197) |
| odd-widths, 4,099, 7 x 2 | 116 (115-119) | 108 (101-109) |

## A bug that the checksums missed

The first version gave wrong hashes with several threads. A kernel took the address of an unpacked strip and then copied from it. Numba frees an array
after the last use of its name, so another thread could reuse the memory first. The strip's checksum had been taken before the
copy, and the tile's after the GEMM. The in-process tests passed, because glibc gives each thread its own arena there, and workers use
one. A fault test with threaded workers found it.

The checksum now follows the copy, and the step tests let glibc overwrite freed memory, which made the old code fail at once. The GEMM
itself is still unchecked, as it was before.
