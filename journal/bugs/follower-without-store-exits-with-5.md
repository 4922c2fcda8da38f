# A follower without its store exits with 5 beside a healthy leader (open)

**Found by** the independent test of [an earlier fix](sigterm-between-terms-hides-incomplete-backup.md), whose side effect it is. With `--backup`, a follower was cut off from etcd and then got SIGTERM. It reported an incomplete last backup, although the leader went on training. Nothing is lost.

**Cause.** `ControlStore.poll` forgets `leader_url` when the store fails and the lease of 4 s has expired. `_compare_known_record` then sees no other leader, and compares the backup with the last record that the follower has read. That is usually later than the last periodic backup.

**Proposed fix.** Before that comparison, ask the URL of `last_lease`, and exit with 0 if another coordinator confirms there that it leads this run. It was found too late for an independent test of a change.

**Test.** `test_follower_without_its_store_exits_with_0_while_the_leader_trains` is an expected failure.
