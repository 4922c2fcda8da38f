# A second `stop` did not bind a follower that started after the first

**Found by** the independent test of the operator's tools. The follower resumed training when the leader crashed.

**Cause.** The record kept the time of the first stop, and the follower compared it with its own start, on another clock.

**Fix.** Each request replaces the stop in the [control store](3.20-stop-forgotten.md), and a process resumes only the stop that it read at its start.

**Test.** `test_stop_binds_running_followers_and_ends_with_a_restart_of_the_leader`. **Cost.** None.
