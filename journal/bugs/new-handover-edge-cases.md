# Seven more ways in which a handover misjudged a copy

**Found by** the reading of the independent tests of leaves and of disk faults, which had no time to run them. Each was then shown by a test in `tests/cluster/test_handover_release.py` that failed before its fix. None was run on separate processes.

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
