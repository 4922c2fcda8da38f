# A flipped bit in the leader's revision file quarantined healthy disks

**Found by** the independent test of the [check of a stalled proposal](new-ignored-proposal-stalls.md).

**How it showed.** After one flip in the coordinator's copy of the lineage, a new voter was quarantined again and again: "does not match its hash after it was written". The job paused until a restart.

**Cause.** Nothing checked those files after they were loaded, and the voter's hash mismatch counts as a failed disk. A later term would also have merged a damaged lineage into the stored one.

**Fix.** Before it blames a disk, the leader hashes the files that the machine lacks. Each term also compares the files that the process loaded at its start with their checksums,
and otherwise exits with 1, as for other damage that only a restart repairs. In the rerun of the script the term ended, the process exited, and a restart continued the job.

**Cost.** One CRC of the exclusions for each term, in a thread. Not timed.

**Tests.** `test_damaged_revision_file_ends_the_term_and_blames_no_disk` in `tests/simulation/test_leader_memory.py`, and `test_a_coordinator_with_a_damaged_revision_file_exits`. Both failed before.
