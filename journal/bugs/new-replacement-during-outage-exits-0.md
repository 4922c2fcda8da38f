# Machines that were replaced during an outage of the coordinator exited with 0

**Found by** the independent test of the core, also at e7e2432. The coordinator was killed or paused. Three replacements started, and the three old machines got SIGTERM.
They exited with 0 after 21 s, and no other disk had a chunk.

**Cause.** Without a leader, a shutdown is inferred from `peers.json`, which cannot name a machine that started after the leader was lost.

**Fix.** A worker that has trained, and whose leader then vanished without a release, the job's end or its own planned exit, tells its supervisor so with its exit code.
The machine then exits with 0 only if two others have confirmed everything, and otherwise with 5.
The independent review of this fix showed that a restarted worker forgot its training, so that flag is now in memory that the supervisor shares (`test_restarted_worker_knows_that_its_leader_was_lost`).
The independent test then showed the same with a paused worker, which the supervisor kills. If no worker reports, the supervisor reads the flag itself (`test_machine_whose_worker_is_killed_knows_that_its_leader_was_lost`).

**Tests.** `test_machines_are_not_released_beside_replacements_that_no_leader_has_seen` and `test_only_two_copies_release_a_machine_that_has_lost_its_leader`. The reproduction script passes, also with `--pause`.

**Cost.** A real shutdown after the crash of a running job's last coordinator exits with 5, where the last release exited with 0. The old machines cannot tell the two apart.
So does a machine that was paused or cut off during the coordinator's planned exit.

**Open, and no fix is possible.** The same happens if the coordinator's exit was planned or the job had ended, or if the old `worker` commands have not trained since their own start.
A new machine knows only the coordinator's URL, so the old ones have the same files and get the same messages as in an ordinary shutdown, which the released manual lets exit with 0.
Their log says to keep the directory. The test's case with SIGTERM is the expected failure.

**Later.** [No shutdown is inferred any more](../machine-lifecycle.md).
