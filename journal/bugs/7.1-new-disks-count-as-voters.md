# A replaced leader counted new disks as its voters

**Found by** the independent check of clients' records: with two SQLite stores, a reader saw step 890 and then 40, after three machines were replaced under their names.

**Cause.** The write quorum of a change of voters matched names. A new disk lacks the promise to the later leader.

**Fix.** It counts disk ids. Replaced disks are skipped, and without proof the leader withholds its steps ([skipped-voters.md](../skipped-voters.md)).

**Test.** `test_paused_leader_counts_no_new_disk_as_a_voter`, `test_earlier_coordinator_shows_no_step_without_its_voters`, and the model check.

**Cost.** With the default store and no backup, the replacement of a read quorum of disks at once leaves `saved_step` null until `retire` or the last step.
