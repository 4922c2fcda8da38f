# The size of factor groups

## Problem

Five real machines were 2 to 3.5 times slower than four at batch 262,144. They formed groups of 1, 2 and 2. All groups shared the cut of the
smallest, so one machine of each pair computed every tile and got all of its partner's factors over one link. The model priced the
factors by the smallest group, which has none, and expected 8 MB a machine. The measured mean was 42 MB.

Equal groups were misjudged too. On 64 machines with 16,384 samples each, pairs sent 7.75 MB of factors on one link and then 9.6 MB of sums.
That took 600 ms, against 400 to 480 for 18.9 MB of sums alone. The model knew neither links, nor that the factors precede the sums,
nor that the next forward pass hides sums.

## The model

`step/factors/traffic.py` gives, for the factors and for everything after them, the bytes of the busiest machine and of the busiest link.
Computing every worker's routes for each candidate would be exact, but the choice runs on every worker at every membership change. The closed
forms take 5 to 11 ms of processor time for all candidates; the old model's time was not measured.

| Constant | Value | From machines of 8 cores, unless stated |
|---|---|---|
| A machine's rate | 135 MB/s | 120 to 150 each way, over many links |
| A link's rate | 40 MB/s | 55 to 70 alone, and 25 while the others are busy |
| Processor time | 9 ns a byte, 0.85 ms a frame | Machines of one core |
| A hop, without its bytes | 3 ms | 12 dependent hops of 16 KB took 32 to 39 ms |
| Hidden without factor exchange | The forward GEMMs' time, up to 80% of the wait | The first weights arrive after 130 of 280 to 350 ms |

One host keeps its old prices and its means, because its machines share their cores.

## Options

**No figure in this table is a timing.** Bytes are counted from the real routes, factor frames and placement, at 2.1 bytes a sum and 0.65 a factor. They
are priced with the constants above, plus 66 µs of one core a sample and 16 ms a step. The job is the weekly one on 2 to 70 machines of 8 threads,
at batches of 4,096, 65,536, 262,144 and 1,048,576, which makes 272 additions of a machine.

| Choice of groups | Cut of the tiles | 4 and 5 machines at 262,144, ms | Additions more than 10% slower | Worst |
|---|---|---|---|---|
| Old model | That of the smallest group | 657, 2,011 | 50 | 3.45x |
| New model | The same | 657, 528 | 0 | 1.08x |
| New model | Each group among all its machines | 657, 528 | 1 | 1.13x |
| New model, chosen | The same, but large groups with one spare machine share the usual cut | 657, 528 | 0 | 1.06x |

The first row reproduces the real cliff: 3.1 times, with 83 MB at the busiest machine, 62 MB on its link and a mean of 37. From 2 to 17 machines, the chosen row's worst
addition is 1.04x. For the weekly model, the estimates are 0.97 to 1.12 times the counted mean, 0.91 to 1.17 times the busiest machine, and 0.52 to 1.79 times
the busiest link. Links are estimated worst where they carry a few totals, and do not limit the step.

The prices remove nearly all of the cliff by themselves. The cut was changed as well because no group should concentrate its bytes if the prices are wrong. And
when one of 512 machines leaves, one group of 8 now changes its cut, where all 64 did. For the same reason, the surplus machines of larger subgroups
now send to different relays; they all used the first.

## Wrong guesses

- **That each group should always use all its machines.** Eight parts of the two 2,048 x 2,048 layers are aligned rectangles, and nine are not. From 32 to 33 machines, the
  busiest one's factors grew from 8.4 to 13.2 MB. Leaving the ninth machine without tiles is cheaper.
- **A hop of 10 ms.** That is the figure under load, which includes the bytes. Priced twice, hops drove 56 machines into a single group, and a ring's extra level at 28 machines looked like a cliff of 15%.
- **The mean as the busiest machine's sums.** Roots are dealt in whole chunks, so at 64 machines the busiest had 5.5 MB against a mean of 4.0. The model adds 1.5 standard deviations.
  A layer that stays untiled beside tiles takes a single stripe, which needed another term: 6.6 MB were counted at 46 machines, and 5.0 estimated.
- **The best size for exactly this count.** At batch 2,097,152, 512 machines chose groups of 4 and 511 groups of 8, so the first crash would have replaced most links. Above 32 machines, equal groups
  are now priced as if one machine had left. Near ties at other counts can still change the size.

## Not done

- Groups are still consecutive machines, so a loss shifts the members of some groups by one. Keeping members needs the previous groups in the plan; today routes are a function of the members alone.
- Tiles do not follow the forward waves. A machine's rectangle lies in one layer, and one in each wave would need more factor columns.
- Three near ties changed at batch 65,536, and were not timed: 16 machines from groups of 4 to 8, 64 machines of 8 workers from 8 to 32, and 512 from 36 to 64. The model puts each pair within 4%.
- On one host, the layers are now dropped in the order of their factor columns per weight. That changed about 20 of 320 choices over five models, by at most 1.5 ms of modelled time for the worse.

## The sizes that the cost model chooses

Larger groups send fewer sums and more factors, and the factors must arrive before any tile is summed.
`step/factors/tiling.py` picks the size, and the layers, with the shortest step. It prices each phase by its busiest machine
(135 MB/s each way) or its busiest link (40 MB/s), whichever takes longer, and adds frames, hops and processor time. Without
factor exchange the next forward pass hides much of the collective, so large slices use none.
Pairs are groups of two that run the same slice, and so need no factors. Machines in a group for the weekly model, in numerics version 3 with default options:

| Machines x (workers x threads) | Batch 65,536 | 262,144 | 1,048,576 | 2,097,152 |
|---|---|---|---|---|
| 5 x (1 x 8) | 5 | No exchange | No exchange | No exchange |
| 16 x (1 x 8) | 8 | Pairs | Pairs | No exchange |
| 64 x (1 x 8) | 16 | 8 | Pairs | Pairs |
| 64 x (8 x 1) | 32 | 8 | 1: only a machine's workers | 1 |
| 512 x (1 x 1) | 64 | About 36 | 8 | 8 |

- A machine's tiles form about a square, which needs the fewest columns.
- Groups differ in size by at most one machine, and each divides the tiles among its own machines. The exception is when most groups have the
  smaller size, and that is at least 8. The larger groups then divide the tiles as the smaller ones do, and their last machine has none.
- `tests/step/test_traffic.py` counts the bytes of every machine and link from the routes of 2 to 70 machines at four batch sizes.
  At the rates above, one more machine never makes a step 10% longer. The rates are constants, and not measured on your network.
- Slices can have any size, also zero. Tiles are shared evenly and do not follow a machine's speed.
- Factors cross the network once for each machine. `collective/factor_routes.py` describes the relays that keep frames few.

With a single computing worker, which is the default of `train`, the other holders get its factors
instead of its totals for each layer where that is cheaper. They compute the same totals themselves. For
21.5M weights at batch 100, that is under 1 MB a step instead of tens of MB. Large batches send totals.
