# Leaving out slow voters unbalanced the zones

**Found by** an independent review, in three shifted histories of `test_zone_that_was_slow_votes_when_another_zone_is_lost`. It was not run on real processes.

**How it showed.** With 12 machines in three zones, the voters became 4, 4 and 1. After the loss of a zone, no new leader had a read quorum, against Z2.

**Cause.** The record that leaves slow voters out named all the fast ones, whatever their zones. A departure alone writes no record, so they stayed until the next save.

**Fix.** That record also takes its voters from `choose_voters`, among the fast ones.

**Cost.** It can have fewer voters than before.

**Tests.** `test_record_without_slow_voters_keeps_a_read_quorum_outside_each_zone` fails without the fix. The three seeded cases pass unchanged.
