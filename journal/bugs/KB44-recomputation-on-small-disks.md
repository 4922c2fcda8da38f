# More than a minute was recomputed on small disks

**Found by** a comparison of the manual's bound with its exceptions. Sizes are in saves, a machine's share of one checkpoint with R replicas. A spare copy adds 1/R.

**How it showed.** Below 4.6 to 5 saves of room there was no spare save. Up to about 6.7, each replacement left a gap. Losing all holders of a chunk then recomputed from an archive or step 0.

**Cause.** A spare save was retained beside the two published ones. [The earlier proof](../spare-save-headroom.md#the-limit) of that limit assumed that saves come faster than copies, but by default the leader can choose their interval.
The successor also had to leave three saves free, although one suffices.

**Fix.** At each save, the leader takes the first of these that fits every disk, with a quarter of a save for the ledger:

| Room | Mode |
|---|---|
| 5 + 2/R | The old spare save stays until its successor is complete |
| 3 + 2/R | *Rolling*: every save gets a copy, and saves are 6T apart. If a save is forced, the last complete one stays beside the recent ones if 4 + 1/R fit. If two in a row are replaced before they have their copies, the mode is off for 24T |
| Otherwise | The earlier rules |

The first version rolled as soon as one disk was small, and retained no older save. The independent test of the fixes showed that two staggered losses then dropped the only complete one, where the earlier rules had kept it.
So the mode is not used if most disks of a larger cluster have more room, and it keeps the complete save wherever those rules did.

Share of the time in which the newest checkpoint with spare copies was over a minute old, in the simulator (4 machines, R = 3, one seed): 0 from 4.0 saves on, and 74% at 3.8. With 7 machines and R = 2, it was 0 from 4.6 on.
Four real workers on tmpfs disks of 4.3, 5.2 and 6.3 saves ran for 100 s each with T = 2 s. That age was at most 6.1T, 6.1T and 8.9T, where a minute is 12T, and the fullest sample was 3.8, 3.8 and 4.7 saves.

**Tests.** `tests/simulation/test_rolling_spare_saves.py`.

**Cost.** On such disks `saved_step` advances every 30 s, so a crash of all workers repeats up to 30 s of training.

## What remains

| Case | Why |
|---|---|
| Less than 3 + 1/R | No fix. The two published saves stay until the next is published, and nothing is overwritten, which takes 3. A checkpoint outlives any R machines only with R + 1 copies of every chunk |
| From there to 3.25 + 2/R | Not built. The older save's copies would have to be deleted before that save, and the quarter for the ledger given up |
| Saves are forced faster than they are copied, with less than 5 + 2/R | No fix while those saves are made. The complete spare save, its successor, two later published saves and the next one are on the disk at once |
| One copy of the state takes C > 30 s | No fix while the steps go on. Just before a copy is complete, the previous one is 2C old, and copies in parallel share the same links. Stopping the steps would cost more time than the recomputation that it bounds, and a recomputation loses no data |

The first and third case are expected failures in `tests/simulation/test_known_copy_issues.py`.
