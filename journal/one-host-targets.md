# The targets for one host, on an idle one

## Problem

The step, numerics 3 and the bundle commands were tuned on a busy host, where wall-clock times vary by a factor of two. Their targets needed an idle one, with default options.

The idle hosts available were Zen 3, with AVX2 but neither VNNI nor bfloat16. The targets against PyTorch were set on Zen 5. On Zen 3 the product uses its AVX2 kernel and the peer float32,
so **those two ratios answer another question than their targets**. The ratios between commits and between versions are less affected.

## Training

`benchmarks.fixed_steps` on 16 of 32 cores, with the synthetic source. The old side is d4ffc713, the new one main of the same evening, in the order old, new, three times.
Version 2 had the same chain hash in both commits, and with and without recomputation.

| Workload, steps | Side | Samples/s | Mean step, ms | Median | 99th percentile | First step, s |
|---|---|---|---|---|---|---|
| weekly, 21 | old | 20,356, 23,198, 23,470 | 2,639, 2,587, 2,493 | 2,533, 2,473, 2,390 | 4,143, 3,772, 3,578 | 12.4, 11.0, 11.0 |
| | new | 27,622, 23,124, 26,425 | 2,056, 2,571, 2,272 | 2,079, 2,572, 2,229 | 2,176, 2,758, 2,802 | 11.0, 11.7, 11.2 |
| weekly, 54 | version 3 | 74,879, 64,929, 68,905 | 778, 905, 826 | 754, 910, 783 | 1,099, 1,315, 1,251 | 9.9, 10.7, 9.6 |
| dense 4,096, 36 | old | 9,031, 8,639, 8,908 | 439, 464, 454 | 436, 454, 446 | 598, 630, 570 | 3.9, 4.0, 4.0 |
| | new | 9,502, 9,614, 9,976 | 428, 419, 391 | 425, 420, 388 | 513, 498, 447 | 3.7, 3.9, 4.7 |
| 50m on 12 machines, 300 | old | 81,621, 78,817, 76,293 | 49.7, 51.6, 53.4 | 48.1, 50.3, 51.6 | 87.0, 80.1, 94.1 | 3.3, 3.5, 3.9 |
| | new | 128,400, 124,346, 126,032 | 29.4, 30.9, 30.2 | 28.8, 30.1, 29.9 | 40.3, 43.0, 41.6 | 3.6, 3.5, 3.7 |
| | new, unchecked | 158,457, 148,491, 146,897 | 23.7, 25.4, 25.8 | 23.5, 24.8, 25.1 | 32.5, 35.0, 37.0 | 3.4, 3.6, 3.3 |
| dense 4,096, 5 | peer | 4,735, 6,807, 4,824 | | 862, 576, 853 | | |
| dense 4,096, 6 or 7 | peer, on another such host | 4,742, 4,738, 4,797 | | 871, 864, 857 | | |
| weekly, 3 | peer, on that other host | 9,300, 9,342, 9,256 | | 7,027, 7,044, 7,082 | | |

The runs are short. Except with 50m, the 99th percentile is nearly the longest of 14 to 36 steps, and the product's share of active units was not read. The peer's was 89% in the weekly model,
but 67 to 68% in the dense one, below the 85% that the benchmarks ask for. Only its layout 1 x 16 was run.

- **Version 3 against version 2** is 2.6 to 2.8x here and 2.1 to 2.3x on Zen 5. A likely cause is that the products, which sampling avoids, are a larger share of the step with AVX2.
- **Ten times the peer is missed**: 7.0 to 8.1x, or 7.8 to 9.1x from the mean step, without the last save. On Zen 5, d4ffc713 had 3.5 to 3.9x against bfloat16. Multiplied by version 3's gain there, that estimates 7.5 to 9x.
  No profile was taken. The product computes each slice twice, and the peer once.
- **The dense model at batch 4,096** gained only 5 to 12%. Its 2.0x rests on a slow peer, which was 43% faster in one run of six, for an unknown reason. On Zen 5, d4ffc713 had 1.45x, so expect about 1.6x there: a miss.
  On one host the check uses the same cores as the step, so overlapping the two hides no arithmetic.
- **Twelve machines** gained 1.7x in the median step, and the check now costs 19 to 23%.

## Bundles

`benchmarks.bundle_speed` on a third such host; each commit trained its own model. [performance.md](../docs/reference/performance.md#scoring) has the runs. In the second and third run of the new side,
the virtual processors waited 5.2 and 4.4 s for the host, against at most 1.1 s in the others.

`verify` gained nothing. It had been thought near its floor, but 6 s are twice the sum of the imports and one SHA-256 of the checkpoint at 1.6 GB/s. The rate of SHA-256 on that host was not measured.
In a profile with 49M parameters on two busy cores, the largest single part was the imports, which [are shorter now](start-up.md#unused-imports). Next came the threads that read and hash the two files, and the threads
that hash each chunk again. Not tried: reading a file on another thread than its hash, and hashing the vocabularies during the weights instead of after them.
