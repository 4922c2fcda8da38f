# More than a minute was recomputed

**Found by** a reading of the documents. Spare saves were 75 s apart on 16 threads. Below six machines and on tight disks there were none, so the loss of all holders recomputed from step 0.

| Cause | Fix |
|---|---|
| The interval grew to keep the copies below 1.7% of the processor time. | It grows only while the newest spare save lacks its copies. Slow copies shorten it. |
| Six machines were required. | One non-holder suffices. Below six the default is one copy, and `train`, whose machines share a disk, makes none of the archives. |
| The copies needed room for four saves and all of themselves, or there were none. | Their number falls to one, which needs room for three saves and itself. |
| With one full disk among six, the newer spare save never had all copies, so the first one stayed for good. A complete newer one could also be replaced instead of the older. | The older one goes once the newer has all copies that fit. |

Lower thresholds made two gaps matter. The room was computed from the mean share, although a machine can hold several times that; a simulated disk ran full until the real share was used.
And a spare save was released only when the next was due. It is now released at any save that leaves room for fewer than two. `train` counted its one disk once for each machine.

**What has no fix.** Sizes are in saves, that is, a machine's share of one checkpoint with R replicas.

- *As many machines as replicas.* All holders are all machines. Only `--backup` outlives them.
- *Free space below 2 + 1/R saves.* The next save needs 1, because nothing is overwritten. The spare save needs its R copies and one more: with fewer,
  the lost machines can have all copies of another of its chunks. Taking that room from the two published saves would break their retention.
- *Below 3 + 2/R saves* the old spare save and the new one do not fit together, so there is a gap.
- *Copies that take more than 30 s.* The newest complete spare save is up to two such durations old.

Between 2 + 1/R and 3 + 1/R saves, a spare save would fit, but the manual promises that spare copies leave room for three. By that promise the gap also lasts up to 4 + 2/R.
In a cluster of fewer than six, one disk without that room turns spare saves off, because it would have to retain them, and its quarantine could pause the job.

**Tests.** `tests/simulation/test_tight_disks.py`, where disks have a capacity, and `test_spare_saves_of_a_large_state_keep_their_interval`. The case with room for two saves remains an expected failure.

**Cost,** computed. 7.6% of the processor time for the weekly job on 6 threads. Four or five machines now use up to 2.7 more saves of free space, and a third more for each archive.
