# Seven more ways in which a handover misjudged a copy

**Found by** the reading of the independent tests of leaves and of disk faults, which had no time to run them. Each was then shown by a test in `tests/cluster/test_handover_release.py` that failed before its fix.

| How it showed, and its cause | Fix |
|---|---|
| A receiver had a stale, exported record of a resumed run. It confirmed archives that its next switch would delete | It gets the later history first |
| A tombstone compared only steps, so an edit at the exported step counted as deleted | It compares the job revision too |
| A directory that had promised before its leader found the run confirmed chunks, although any next job would take it | It must store the history first |
| A state that seemed damaged in one read and intact in the next was in neither list of the sender | The attempt fails, and is repeated |
| A receiver with a damaged state got a second directory for the run, and a switch might choose the damaged one | That directory gets the history |
| One unreadable inactive run kept a machine from receiving any other | Only a directory that may be of the offered run matters |
| A failed listing looked like a machine that had exited, so a leave ended with 6 at once | The receiver says so, and counts as staying until the timeout |

EUCLEAN, which ext4 and XFS return for a damaged inode, now counts as a media error too.

**Cost.** None.

## On real processes

Each history ran once with the fixes. The released disks were deleted, and the run then returned with an empty store, and was exported with all archives and without a recomputation.

| History | Exit codes of the leaves |
|---|---|
| A receiver has the exported record of a run that was resumed without it. Three more jobs follow the leaves | 0 |
| A receiver has deleted the run, which the senders have edited at the exported step | 0 |
| Two receivers have a flipped bit in the run's state. Each ends with one directory for it | 0 |
| Reads of the run's state fail with EIO on a sender and a receiver, during a switch and the leaves | 6 for that sender, and 0 once it can read again |
| The receivers have joined a leader that waits for its voters, and then take another job | 6 while it waits, and 0 later |

Three further seeds of `tests/cli/test_random_leaves.py` passed too. A power loss during a handover, and a surplus deletion during a leave, were not run on separate processes.
