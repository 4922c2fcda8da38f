# After `stop`, a leader that gets SIGTERM did not finish a handover

**Found by** the last independent test of the core, in two random campaigns.

**How it showed.** A job was stopped, three replacements joined, and the three old machines got SIGTERM together with the coordinator. They exited with 0 after 25 s,
and the next coordinator asked for `retire`. No chunk was seen to be lost.

**Cause,** from reading. After `stop` the leader has already sent `Done`, so `Leader._awaits_handover` is false.

Machines that joined between `stop` and its save also counted as members, not as replacements.

**Fix.** A leader that exits on a signal always waits for a handover that is under way. An idle leader could exit before the notices arrive, so it waits T/10 for them if there are
replacements or non-voters. Machines that connect after `stop` do not raise `machine_count`.

**Tests.** `test_leader_that_gets_sigterm_moves_the_votes_before_it_exits` and `test_leader_of_a_stopped_job_awaits_notices_that_follow_its_own_sigterm`; with real processes, `tests/cli/test_leaves_with_coordinator.py`.

**Cost.** That wait of T/10.
