# Surplus copies were deleted more slowly than archives were added

**Found by** the independent test of the [bounded reservation](new-spare-copies-reserve-all-archives.md), which relies on those deletions.

**How it showed.** Six machines with tight disks and `--archive-interval 2` paused repeatedly with "No space left on device", in 3 of 3 runs. No data was lost.

**Cause.** A machine stops deleting once three saves and 16 archives fit, and the leader then skipped it for 12 failure timeouts, although the deletion had succeeded.

**Fix.** A machine that had surplus copies is asked again after the next archive. One without any still waits, so a full cluster does not scan all archives in every round.

**Reruns.** With `--archive-interval 12`, the earlier code paused at step 1,293, and this one reached step 1,920 without a quarantine. The original script still pauses:
its several archives a second use up the reserve of 16 within a round or two. It stands for a job with more than 2,000 archives, or for another program that fills the disks.

**Test.** `test_tight_disk_deletes_surplus_copies_as_fast_as_archives_are_added` in `tests/simulation/test_tight_disks.py` failed before.
