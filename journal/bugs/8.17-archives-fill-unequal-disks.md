# Archives filled two disks while others had room

**Found by** the independent test of disk faults.

**How it showed.** Six disks of 28 MiB and `--archive-interval 2`: the job paused 8 to 12 times.

**Cause.** The report blamed the spare copies. At the first pause, however, the two full disks had almost only their own replicas, and two others had 22 MiB free.
With seven chunks, the largest share was 107 KB and the mean 65 KB, so those two needed 37 MiB. Nothing moved a replica, and the reserve assumed the mean.
Also, each new archive postponed the periodic listing, so a non-voter's free space was never read again.

**Fix.** The reserve counts a machine's own share and the file system's overhead. Below it, the repair copies that machine's archives to those with the most room (`evacuation.py`), and the surplus deletion frees it.
Such a machine gets no spare copies. Only a round with copies postpones the listing. The script then finished without a pause, with 452 KiB left on the fullest disk.

**Test.** `test_archives_move_off_a_disk_that_the_later_ones_would_fill` in `tests/simulation/test_tight_disks.py` failed before.

**Cost.** Those copies.
