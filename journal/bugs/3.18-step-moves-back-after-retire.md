# The published step moved back after `retire`, or to a new run

**Found by** the documents, which declared it outside the fault model. The independent test of hardware faults showed it on real processes.

**Cause.** Retired machines do not know that they are retired, so with a store from before `retire` they are a quorum. Two empty machines and a lost store start a new run.

**Fix.** The [same evidence](3.17-step-moves-back.md) applies. A restored coordinator directory makes the leader wait for all of fewer than five voters, and the
remaining one knows the retirement. With `--backup`, empty machines start no new run while the backup has the job.

**No fix is possible** for the rest. A lost store, no backup and two empty machines are byte for byte the first start of a job. An undetectably old store with a read quorum of retired machines is
byte for byte a restart while the other voters are down. Both must proceed: the first is the README's first cluster, and the second a restart without one of three zones.
The test of the first shows it, because its set-up is a first start with the same job file, an absent run directory and empty machines, which must train.
A note outside the run directory, beside the job file or in a cache, would refuse a user who deletes everything to start again. An option for the first start would break every released unit file and script, and be left in them.
Waiting a fixed time for more machines would only change which start-up delays fail.

**Tests.** `test_restored_coordinator_directory_waits_for_every_voter`, `test_backup_keeps_empty_machines_from_starting_a_new_run`, and the expected failure
`test_step_does_not_move_back_without_any_evidence`.

**Cost.** Training the same job from step 0 into the same backup needs `retire --accept-unknown-saves`, except with `train`. After `chown` of its directory, a coordinator's next start needs all of fewer than five voters.
