# Spare copies

## Problem

Killing 51 of 512 machines at step 1,199 restarted the weekly job from step 0, although an archive existed: all checkpoints of a chunk were on the
same three disks. The target is that a random tenth of 1,000 machines costs at most a minute, 99.9% of the time, for 3% of the goodput.

## Options

| Option | Some chunk lost with 100 of 1,000 machines | Cost |
|---|---|---|
| Three replicas | 62%, computed | |
| Six replicas | 0.087% | Twice the memory, updates and totals, in every step |
| Three copies of a recent save on independent machines for each chunk | About 0.4%, computed: 4,593 sets of six | As below |
| Three copies on machines that depend only on the owner (chosen) | At most 0.087%: 1,000 sets | 7 MB for each machine in 45 s |

Few sets matter more than scattered ones. The margin at 1,000 machines is thin; `--spare-copies 4` divides the risk by ten.

## How many, how often

A step of the weekly job sends about 5.6 MB per machine in 150 to 300 ms, 19 to 37 MB/s. One copy of the 2.4 GB every 45 s is:

| Machines | Copies | MB for each machine | Share of the steps' bytes, computed |
|---|---|---|---|
| 1,000 | 3 | 7 | 0.4 to 0.8% |
| 512 | 3 | 14 | 0.8 to 1.6% |
| 64 | 1 | 38 | 2.2 to 4.4% |
| 64, with three copies | 3 | 113 | 7 to 13% |

So the count follows a budget of bytes. Small clusters need only one copy: it covers the loss of any three machines, and a tenth of 64
defeats it in 0.15% of the cases. The copies go in one burst instead of being paced. A step waits for its slowest machine, so pacing would
disturb every step of the period, whereas a burst on all machines at once costs at most its own duration: 0.7 s at 55 MB/s, 1.5%.
That is an argument, not a measurement.

The interval first grew so that a machine received at most 2 MB/s, which broke the minute below 27 machines. The cost is processor time: 0.32 s for 38 MB. Every 45 s on six machines, that is 7.5% of one
core (computed), so on one-core machines the minute and the 3% exclude each other. The limit is now 2 MB/s for each compute thread, and six machines of five threads keep the minute.

## Mechanism

The repair already copied chunks between disks, so spare copies are a higher copy count for some checkpoints. The record pins the spare save,
since ordinary saves are deleted within seconds. It pins two at most: the older one goes only when the newer one is complete.
A repair round now stops at 128 chunks for each machine, or a long repair of archives would hold up the next spare save.

## What went wrong

- With zones, "the machines after the owner in hash order" often includes the owner's own group, and the skipped copies piled up on the next machine:
  2.1 times the mean. The spare machines are now those of the next group.
- The recomputation first counted as over when its last save was submitted. An `export` that had waited for it then read the old head, and failed.
  It now ends with the publication.
- `/v1/checkpoint` lists spare copies like any other. A test that destroys "all holders of an archive's chunk" by that list destroys six machines
  of seven, and the job recomputes from step 0, which rewrites every archive.

## The resulting rules and probabilities

| Rule | Value |
|---|---|
| Copies | As many as make 48 MB for each machine, at least 1 and at most 3; below six machines, 1. For the weekly job that is 1 up to 100 machines, and 3 from 151 on. `--spare-copies N` sets the number, and 0 turns them off. |
| A new spare save | At least every 45 s, or 9T if that is less, and at the last save. The previous one is retained until the new one has its copies. |
| Slow copies | Copies that take more than a quarter of that interval shorten the next one by the excess. A spare save that still lacks copies is not replaced before they could be made at 2 MB/s for each compute thread. |
| Disk space | Up to two more checkpoints with their spare copies, and the spare copies of each archive. A machine gets them while room for three more saves remains, and none of an archive unless the later archives, up to 2,000, fit too. Machines on one file system count its free space once. `train` makes no spare copies of archives below six machines. |
| Little room | The spare save gets fewer copies, down to one. With room for only one spare save, the old one goes first, which leaves a gap until the new one has its copies. |
| No room | One spare save needs room on every disk for 4.25 saves and one copy, besides the archives: 4.6 to 5 saves, depending on the placement, and one more with `--backup`. The job itself needs 3. With less there is no spare save, and `reason` in the status names the disks. |

| Machines lost | Copies of a chunk | Upper bound | In 1,000,000 draws | Publication pauses until `retire` (computed) |
|---|---|---|---|---|
| 6 of 64 | 4 | 0.151% | 0.143% | Never |
| 51 of 512 | 6 | 0.038% | 0.037% | 0.002% |
| 100 of 1,000 | 6 | 0.087% | 0.079% | 0.003% |

### Disks with low free space

A repair of lost copies leaves room for the job's own saves. A chunk's second copy, and its first in a second zone, go to any machine that
keeps room for one save. Further copies leave room for three saves, and those of an archive also for the later archives, up to 16.

Machines that return from an outage or a handover make some copies surplus. A machine with less than that room deletes its surplus copies of archives, spare ones included, and frees room for as many more archives as the last 12T added.
It first reads each chunk from `--replicas` other machines, in two zones, none of which is leaving.
If another program fills a disk before the leader's next probe, the job may pause until the copies are deleted.
