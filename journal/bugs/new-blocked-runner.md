# A blocked runner hung a parallel replay

**Found by** the independent test of the fixes to the operator's tools.

**How it showed.** A hung dataset mount was replaced, and 90T later the replay was still `running` without a step.

**Cause.** A runner's heartbeats come from another thread, and only an idle machine duplicates a stalled interval.

**Fix.** A runner exits after 60T without processor time, and its interval is assigned again. A timeout on steps would also have ended every long step or load.

**Test.** `test_only_a_blocked_runner_is_restarted`, whose blocked case failed without the fix.

**Limit.** Until then the status stays `running`.
