# After `stop`, a leader that gets SIGTERM does not finish a handover (open)

**Found by** the last independent test of the core, in two random campaigns.

**How it showed.** A job was stopped, three replacements joined, and the three old machines got SIGTERM together with the coordinator. They exited with 0 after 25 s,
and the next coordinator asked for `retire`. No chunk was seen to be lost.

**Cause,** from reading. After `stop` the leader has already sent `Done`, so `Leader._awaits_handover` is false.

**Fix.** None was tried. The leader should wait for a handover that is under way whenever it exits on a signal, but not for receivers that exit after `Done`.

**Test.** `test_leader_that_gets_sigterm_moves_the_votes_before_it_exits`. The stopped case is an expected failure, and the running one passes.
