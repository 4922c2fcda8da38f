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

### The dense model on Zen 5

The expected miss did not occur on 8 reserved Zen 5 cores of a busy host, against the bfloat16 peer with one process of 8 threads. Its layouts 2 x 4 and 8 x 1 were slower: 11,150 and 7,980 samples/s. Sixteen such cores were not available.

| In alternation | Samples/s | Median step, ms | 99th percentile / median |
|---|---|---|---|
| Product, 150 steps with four saves | 32,101, 33,162, 33,643 | 121, 117, 117 | 1.26, 1.30, 1.40 |
| Peer | 15,524, 16,030, 16,550 | 257, 255, 247 | 1.36, 1.06, 1.09 |

The ratios are 2.07, 2.07 and 2.03. In a trace, both workers run their passes for 80 ms and their sums and updates for 50, and neither waits for the other. The 940 ms of core time are about twice the
[kernels' times](one-host-speed.md#roofline) of 510 ms without differences, so no scheduling can gain much: only fewer products or no check. Nothing was changed. `plan` predicts 162 ms for this step, 1.37 times the measured one.

## The final code on 16 cores of Zen 5

Commit 8a606133 with default options, on 16 reserved cores of a host whose other 16 ran tests (load average 7 to 85). The weekly model at batch 65,536, three rounds in the order of the first four rows.
Version 2 had the same chain hash in both commits, and version 3 the same in all runs of one length.

| Side, steps | Samples/s | Mean step, ms | Median | 99th percentile | First step, s |
|---|---|---|---|---|---|
| version 3, 54 | 239,963, 232,249, 244,311 | 168, 171, 167 | 165, 170, 165 | 202, 208, 205 | 9.7, 6.3, 9.4 |
| version 2, 21 | 107,079, 104,775, 96,242 | 375, 372, 382 | 368, 378, 388 | 422, 423, 395 | 7.4, 7.0, 8.3 |
| bfloat16 peer, 4 or 5 | 30,815, 32,706, 35,356 | | 2,128, 2,005, 1,855 | 2,145, 2,029, 1,903 | |
| d4ffc713, version 2, 21 | 105,936, 101,629, 98,799 | 391, 392, 414 | 393, 396, 412 | 423, 428, 457 | 8.6, 6.4, 7.1 |
| version 3, 300 | 373,972, 399,733, 414,010 | 156, 147, 144 | 152, 144, 139 | 181, 174, 190 | 8.1, 7.2, 5.7 |
| bfloat16 peer, 6 | 36,899 | | 1,772 | 1,802 | |

- **The ratio to the peer depends on the run's length.** The planned 54 steps give 6.9 to 7.8x, a miss. They take 14 to 15 s, of which 9 s are mean steps; the rest is the last save and the first steps.
  The runs of 300 steps were added after that result, and give 10.6 to 11.2x. The first followed the third round, and the last peer ran between the other two. The peer ran only as 1 x 16, with 85 to 88% of its units active.
- **Version 3 against version 2** is 2.24, 2.22 and 2.54x, so two rounds miss 2.3x. Version 2 had no long run. On 8 such cores with tables of at most 300,000 rows, it had been 2.27, 2.33 and 2.13x.
- **Version 2 gained no goodput over d4ffc713 on one host**: 1.01, 1.03 and 0.97x. Its mean step is 4 to 8% shorter.

### Under faults

Eight one-thread machines on those cores, with 1.6M parameters and batch 65,536. Runs take 60 s, and 80 s with replacements. In each, all reads matched a one-worker ledger, and the audit of the disks passed.

| Faults | Share in training | Lost in stops | Lost in slow steps | Stops | Longest stop or step, s | Longest gap between publications, s |
|---|---|---|---|---|---|---|
| A crash every 5 s | **0.937, 0.885** | 0.045, 0.053 | 0.018, 0.062 | 24, 22 | 0.153, 0.340 | 1.61, 1.84 |
| A replacement every 5 s | **0.915, 0.923** | 0.044, 0.039 | 0.041, 0.038 | 32, 32 | 0.132, 0.128 | 1.58, 1.59 |
| A pause | 0.968 | 0.023 | 0.009 | 6 | 0.494 | 1.93 |
| Dropped packets | **0.938** | 0.028 | 0.034 | 6 | 0.617 | 2.39 |
| The leader and a machine crash | 0.961, 0.962 | | | 4, 4 | 0.870, 0.830 | 1.41, 1.51 |

A crash now stops training for a median of 0.13 s, and a switch for 0.10 to 0.11 s, against [0.18 to 0.20 and 0.14 to 0.18 s](patch-and-switch.md#result-and-what-limits-it) before. With crashes, the stops alone exceed the target's 0.04.
The other loss is what steps take beyond 1.5 medians, which is only 13 ms here. No run without faults was made, so the busy host's part in it is unknown.
Earlier runs with steps of 0.06 s gave 0.967 to 0.968 for the pause and 0.953 to 0.955 for dropped packets on 10 or 12 cores, and 0.946 and 0.947 on eight cores of a busy host.

## Bundles

`benchmarks.bundle_speed` on a third such host; each commit trained its own model. The gains over d4ffc713 were 2.5, 1.9 and 2.2 for `export`, 1.0, 0.7 and 1.0 for `verify`, and 1.7, 1.6 and 1.9 for loading. In the second and third run of the new side,
the virtual processors waited 5.2 and 4.4 s for the host, against at most 1.1 s in the others.

`verify` gained nothing. It had been thought near its floor, but 6 s are twice the sum of the imports and one SHA-256 of the checkpoint at 1.6 GB/s. The rate of SHA-256 on that host was not measured.
In a profile with 49M parameters on two busy cores, the largest single part was the imports, which [are shorter now](start-up.md#unused-imports). Next came the threads that read and hash the two files, and the threads
that hash each chunk again. The cause turned out to be [the GIL](streamed-export.md#the-gil-and-the-files-hash).
