# A replay on a ring skipped intermediate checkpoints

**Found by:** the independent test of the life cycle.

**How it showed:** Altered moments gave `complete` on a ring, and `mismatch` in intervals.

**Cause:** The ring did not save at the bundle's steps.

**Fix:** It saves at each, waits for the comparison, and then treats the save as an ordinary one, so it needs no more
disk. The result of a replay that an earlier release began names the steps that were not compared.
`test_the_verdict_counts_the_replayed_intervals` asserted the old gap; it now produces intervals that do not join from a
bundle without that checkpoint.

**Test:** `test_every_passed_checkpoint_is_compared` in `tests/audit/test_replay_binding.py`; seen to fail without the
fix.

**Cost:** One blocking save for each checkpoint of the bundle.
