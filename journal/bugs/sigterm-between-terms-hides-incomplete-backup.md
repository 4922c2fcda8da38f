# A coordinator without a term exited with 0, although the backup was behind

**Found by** the independent test of the core. The only coordinator got SIGTERM while etcd was down or its disk was full. Readers had seen about step 100, and the backup had step 0.

**Cause.** Only a term compared the backup. A coordinator without one counted as a follower.

**Fix.** Unless its store shows another leader, it compares the backup with the newest record that it knows, as [`train` does](early-sigterm-hides-incomplete-backup.md), and exits with 5 if that is incomplete.

The independent test of the fix found that a standby won the election during that comparison, resumed the training, and left the backup at step 1636 of 1738. After a stop signal, a coordinator now starts no term.

**Tests.** `test_sigterm_without_a_term_succeeds_only_with_a_complete_backup`, `test_no_term_starts_while_an_exiting_standby_compares_the_backup`.

**Cost.** That exit reads the backup. A standby that has never reached its store, or has been cut off from it for a lease, cannot know of a leader, and exits with 5 too if the backup lacks the record in its directory.
