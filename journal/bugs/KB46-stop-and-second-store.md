# A `stop` did not bind a coordinator with another store

**Found by** the review of [3.20](3.20-stop-forgotten.md): with all voters paused, `stop` exited with 0, and a second running coordinator trained on. Clocks decided whether a stop in the voters' record bound it.

**Cause.** The voters were the only channel between two stores.

**Fix.** The leader sends each stop to the coordinators that its workers list. One without a head keeps it, and applies it unless a later epoch has resumed the job. If neither the voters nor a possibly running coordinator have the stop, the answer is 503.

**Rejected.** Stopping the other coordinator at once: it would stay stopped after a resume, and stop the job at the next failover.

**Limit.** A coordinator that neither its store nor the leader could tell still compares clocks. [other-stores.md](../other-stores.md#the-review-and-the-fixes-left-to-try) has a fix left to try.

**Tests.** `test_stop_without_a_voter_is_confirmed_only_by_the_other_coordinator`, `test_relayed_stop_does_not_bind_after_a_resume`, `test_stop_binds_a_running_coordinator_whose_clock_is_ahead`.

**Cost.** A silent listed coordinator delays the answer by up to 2 s.
