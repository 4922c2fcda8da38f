# Joiners skipped their probation at a change of leader

**Found by** the independent test of the cluster. Two quarantined joiners without the dataset entered the new leader's first generation, and failed the job.

**Cause.** A new leader knew no admitted workers, so it started with all that were connected.

**Fix.** If a worker reports a running generation, the machines that have been in one count as admitted. The others pass a probation, which costs one more generation change. They still enter without one if the members do not suffice.

**Test.** `tests/simulation/test_probation.py`, which failed without the fix.
