# A follower never exited if the leader died at the end

**Found by.** The independent test of the commit protocol.

**How it showed.** The leader was killed once a worker knew of the end. The workers exited, and the follower waited for them.

**Cause.** The workers got `Done` before the store had the outcome.

**Fix.** `Done` waits until the outcome is stored. Followers exit once it is marked as delivered; one that becomes the leader before that delivers it itself.

**Test.** `test_follower_exits_although_the_leader_dies_at_the_end`.
