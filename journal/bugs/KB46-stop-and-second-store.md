# A `stop` did not bind a coordinator with another store

**Found by** the review of [3.20](3.20-stop-forgotten.md): with all voters paused, `stop` exited with 0, and a second running coordinator trained on. Clocks decided whether a stop in the voters' record bound it.

**Cause.** The voters were the only channel between two stores.

**Fix.** The leader sends each stop to the coordinators that its workers list. One without a head keeps it, and applies it unless a later epoch has resumed the job. If neither the voters nor a possibly running coordinator have the stop, the answer is 503.

**Rejected.** Stopping the other coordinator at once: it would stay stopped after a resume, and stop the job at the next failover.

**The clocks.** A coordinator that neither its store nor the leader could tell compared its start with the stop's time on another host. Now the leader sends the stop's age with its record, each voter stores that moment by its own boot clock, and reports the age. The coordinator compares it with its uptime.
The control store still decides first if it answered at the process's start, so an ordinary restart depends on no voter's clock.

**Limit.** After a reboot, a voter has only its wall clock; [other-stores.md](../other-stores.md#a-stop) has the two histories.

**Tests.** `test_stop_without_a_voter_is_confirmed_only_by_the_other_coordinator`, `test_relayed_stop_does_not_bind_after_a_resume`, `test_stop_binds_a_running_coordinator_whose_clock_is_ahead`, `test_stop_binds_a_coordinator_that_no_relay_reaches_by_its_age`, `test_relayed_stop_of_another_run_does_not_bind`.

**Cost.** A silent listed coordinator delays the answer by up to 2 s.
