# Zones

## Problem

Holders were three consecutive machines in the order of their names' hashes, which knows nothing of zones. With one of three zones
lost, a group is wholly inside it with probability 1/27, so one of 64 groups is nine times in ten. The job then restarted from step 0.

A placement has to do four things at once: span zones, stay balanced, move little on a change, and keep a machine's peers few,
because every step sends each chunk's totals from its owner to its other holders.

## Options

The weekly job on 64 machines in zones of 22, 21 and 21. "Moved" is in units of one machine's load, after the loss of one machine
(12 different ones).

| Placement | Largest load / mean | Most peers | Moved |
|---|---|---|---|
| Consecutive machines, no zones (kept for clusters without zones) | 1.02 | 4 | 1.5 to 1.7 |
| Walk the hash order and skip zones already used, as Cassandra does; groups of equal load | 6.3 | 20 | not measured |
| Disjoint groups, kept where they exist (chosen) | 1.02 | 2 | 1.0 to 3.1, mean 2.4 |

The walk fails because the first machine after a run of one zone joins every group of that run. On 512 machines the chosen one has
1.04, 2 peers and a mean of 1.8, and takes 62 ms of the leader where the placement without zones takes 24.

Rejected on paper:

- **Interleaving the zones' hash orders** (A1 B1 C1 A2 ...). It is balanced and has no state, but the loss of A1 shifts every other A against
  its partners, so a third of all copies move.
- **Keeping each chunk's survivors and filling the gap with the emptiest machine.** It moves the least, 1.0, but the lost machine's two partners
  then exchange totals with every machine of its zone.
- **Two slots for each machine.** It uses the last one or two machines better, but the greedy construction can then run into a dead end.

Disjoint groups pay with movement: when the smallest zone shrinks, a whole group dissolves, and its two survivors hold nothing until a third
machine comes. The largest load is still the least possible, since the smallest zone must hold one whole copy.

The groups are not stored. They are read back from which machines have chunks in common, so a new leader finds the same ones.

## A small zone

The first design always used three zones. When a lost zone comes back one machine at a time, that machine would get the whole state,
2.4 GB and as much again for a save. So a third zone is used only while it at most triples the load. Two zones are what a save needs, and stay.

## Owners

Treating each rotation of a group as a bin made owners flip at each change, because all three rotations score alike. Chunks are now balanced over
groups first, and owners within a group by a hash of the chunk. The chunk index modulo 3 would not do: round-robin over 21 groups gives all
chunks of a group the same remainder.

## Voters

"Every machine votes, up to 15" does not survive a zone: of 6 voters 4 remain, and a read quorum is 5. The model check finds that when it is
given that rule. The count is now the largest for which the rest is a read quorum, which is 3 for up to 8 machines. That gives up the tolerance
of an old store together with an old disk, which needs five. Someone who names zones expects to lose one, so that comes first.
For two zones the same search uses the write quorum, and finds equal halves.

Safety does not depend on the choice: the model check already lets a leader pick any members. What it gained is the invariant that without
any one zone a new leader finds the head, also in the middle of a change of voters.

## A zone of slow voters

In a partition shorter than T, a zone's voters stay connected and store nothing. They were left out as slow for 12T, and the loss of another zone in that minute paused publication.

- **Ending the exclusion when the voter answers** was rejected on paper. A disk that is always slow would be proposed and dropped in every record, so the publisher would never be idle.
- **Keeping the last candidate of each zone** was tried alone. With 40 simulated machines, the zone's voters and their successors were dropped in three batches, which left three voters for 12T.
- Chosen: that rule, and a zone whose several voters are all slow keeps them. Publication then waits for at most the partition, during which no step runs anyway. The price is that a zone with only slow disks slows the saves.

## Groups and voters for unequal zones

| Machines in each zone | Groups | Zones of a group | Load, relative to no zones |
|---|---|---|---|
| 22, 21, 21 | 21 | 3 | 1.02; one machine holds nothing |
| 32, 32 | 21 | 2 | 1.02 |
| 30, 20, 14 | 14 | 3 | 1.5 |
| 31, 31, 2 | 21 | 2 or 3 | 1.02; groups span only two zones where three would more than triple the load |
| 63, 1 | 1 | 2 | 21; a group always spans two zones, whatever the load |

**Voters.** The zones have equally many voters, as far as their sizes allow. The total is the largest, up to 15, that leaves a
read quorum after the loss of any one zone. With three zones that is 3 voters for up to 8 machines, 9 for 9 or 10, and 11 to 15 for more. Three voters
tolerate fewer other faults than five.
Slow voters are not left out if they are all of a zone's several voters, as in a partition shorter than T, or if the other machines have no such quorum. Publication waits for them instead.
If the control store is lost with a zone, or restored, a new leader waits for every voter: `retire` the machines that its status names.
