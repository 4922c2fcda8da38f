# A stable machine deleted the only stable copy of an archive

**Found by** a reading of the deletion of surplus copies, and shown in the simulator.

**How it showed.** A stable machine with low free space deleted its copies of archives, because `--replicas` preemptible machines had them too. Until the next repair, about 1.5T later, a loss of the preemptible machines lost those archives.

**Cause.** The deletion counted copies and zones, but not stable machines. The repair made a stable copy only where none existed.

**Fix.** A stable copy is surplus only if another stable machine has the chunk, and the deleting machine reads it from that one too. The repair does not count a stable copy on a disk with low free space, so it moves.
Both use one threshold, so that no copy goes to a disk that would delete it again.

If a round of the repair finds no room on any stable machine, the copy is deleted all the same, and `reason` names the machines. Keeping it would fill the voters' disks, which pauses the job.

**Tests.** `tests/simulation/test_stable_copy_moves.py`. Its first test was an expected failure.

**Cost.** A low stable disk gets its room one round of copies later.
