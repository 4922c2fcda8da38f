# After an outage, `stop` exited with 5 without trying the backup

**Found by** the independent test of the last fixes to the operator's tools. A periodic comparison of a finished job had failed, and `stop` reported that error although the backup was intact and reachable again.

**Cause.** A stop requested a comparison only if the latest attempt had succeeded, so that its repeated requests could not extend the timeout.

**Fix.** It requests one unless a last backup has timed out since the latest success.

**Test.** `tests/cluster/test_outages_after_the_end.py`. The reproduction script passes.
