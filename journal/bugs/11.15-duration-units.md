# Durations in another unit gave wrong hazards

**Found by** the independent test of targets and metrics. Timedeltas are seconds, so horizons in days gave hazards near 0. A later week in days instead of months passed too (KB16).

**Cause.** One event at time 0 switched off the only check, and nothing was compared with the earlier dataset.

**Fix.** `check_duration_unit` refuses horizons that under 1 in 10,000 events after the first segment fall within, and warns of intervals without an event. With `--preprocessing` it refuses a fourfold change of the cumulative
hazard that the censored records share. The first version compared the odds of ending, and refused a fivefold risk. A factor of 3, quarters for months, is within what the risk can do; [KB16](KB16-small-unit-factors.md) covers it.

**Test.** tests/ingest/test_changed_targets.py.

**Cost.** A real change of that size needs `--allow-unknown`.
