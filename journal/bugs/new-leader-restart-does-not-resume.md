# Restarting the leader did not resume a stopped job

**Found by** the independent test of the core. A standby took the lease during the restart, and kept the job stopped.

**Cause.** Only a leader can resume, and the restarted process was a follower.

**Fix.** The stored stop lists the URLs that have led the stopped job. A process that starts at one of them takes the lease. Safety rests on the epochs, not on the lease.

**Rejected.** Asking the standby to resume: it would train with its own job file, past the start of an exclusion that the restart was to add.
Letting every starting coordinator take the lease: adding a standby would resume the job.

**Test.** `test_stop_binds_running_followers_and_ends_with_a_restart_of_the_leader`. **Cost.** One change of leader.
