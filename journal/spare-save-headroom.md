# A spare save on disks with low free space

## Problem

Without a spare save, losing all holders of a chunk recomputes from the backup or from step 0. A machine got none unless it had room for three more saves and a copy,
although [two and a copy suffice](bugs/1.19-recomputation-exceeds-a-minute.md). The status did not show that a job had none.

Sizes are in saves: a machine's share of one checkpoint with R replicas.

## Options

| Option | Result |
|---|---|
| Lower the threshold of free space | Fails by arithmetic. Free space swings by one save while one is written, and by another once the spare save is retained. No threshold both admits a spare save at 2 + 1/R and releases it before an archive fills the disk. |
| Machines report the size of their rolling saves with their free space | Chosen. The sum is constant, so the leader computes what is left at the peak of four saves. |
| Holders delete their copies of the spare save, and two others keep it | Not built. It needs 3 + 2/R instead of 4 + 1/R, but retention is by step, and a loss of R machines could take both copies of another chunk. |
| The spare save replaces the older published save | Not built. It needs 3 + 1/R, but readers of a running job and damaged saves fall back on that older save. |

An archive needs no reserve: it counts as permanent from its publication, and takes further space only two saves later, by when the spare save is released.
The rule has a quarter of a save to spare, so every machine must satisfy it. The earlier rule still applies wherever it gives a spare save.

Saves whose newest checkpoint with spare copies was older than the promised minute, in the simulator (one seed; 4 machines with R = 3, and 7 with R = 2):

| Room besides the two published saves | 4, before | 4, after | 7, before | 7, after |
|---|---|---|---|---|
| 2.4 | 102 of 102 | 102 of 102 | 83 of 83 | 83 of 83 |
| 2.8 | 102 of 102 | 6 of 111 | 83 of 83 | 83 of 83 |
| 3.2 | 102 of 102 | 4 of 105 | 83 of 83 | 6 of 83 |
| 3.6 | 6 of 111 | 4 of 105 | 41 of 82 | 6 of 82 |

## Wrong guesses

**That the sum is constant.** The table is of the first version, which passed in the simulator. On four real machines with tmpfs disks of five saves, it released each spare save at the next publication.
A voter answers `MarkPublished` just when its workers delete the oldest save, and a file that is being unlinked is neither listed nor free: the headroom alternated between 15 and -9 MiB.
No order of the two reads helps. The leader now takes the best of a machine's last eight measurements, and forgets them when it has the machine copy an archive.
In the same set-up, the job then had a spare save from its first at 25 s until the end at 90 s, except for two gaps of 1 to 2 s, and peaked at 4.49 saves.
The price is that space which another program takes is noticed up to eight measurements late.

**That a replacement takes at most four saves.** One took seven in the simulator: repairs start only while the publisher is idle.

**That the sizes are free.** Listing them raised a voter's answer from 150 to 330 µs. A machine now lists them only for a probe, or with room for fewer than eight saves (164 to 241 µs on a busier host).

## The limit

The two published saves stay until the next one is published, and nothing is overwritten, so a disk has three saves at its peak. A checkpoint that outlives any R machines needs R + 1 copies of every chunk,
which is 1 + 1/R saves on the mean disk. It must be retained for as long as copies take, which can be many saves. So below 4 + 1/R, no spare save can be retained beside two published saves.
Below 5 + 2/R, the old one must go before the new one is complete, which leaves a gap. That holds only while saves come faster than copies: [rolling spare saves](bugs/KB44-recomputation-on-small-disks.md) slow them down instead.
