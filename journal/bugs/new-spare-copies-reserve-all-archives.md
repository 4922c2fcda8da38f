# A long job's archives got no spare copies on an ordinary disk

**Found by** a CI run on a host with less free disk space than usual.

**How it showed.** `test_all_holders_of_a_chunk_are_destroyed` timed out while it waited for the spare copies of an archive. It passed on an emptier disk.

**Cause.** `plan_archive_copies` required room for every later archive. That job has 20,000 of them and its machines share one file system, so it needed an estimated 69 GB.

**Fix.** It reserves room for at most 2,000 later archives. A machine that runs short of room after those deletes its surplus copies of archives, spare ones included. The fault test is unchanged.

**Cost.** None for a job with up to 2,000 archives. A longer one may make copies that it deletes later.

**Test.** `test_spare_copies_reserve_room_for_at_most_2000_later_archives` in `tests/simulation/test_tight_disks.py`, whose second case failed before.
