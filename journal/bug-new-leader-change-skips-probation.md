# Joiners skipped their probation at a change of leader (open)

**Found by** the independent test of the cluster. Two quarantined joiners without the dataset entered the new leader's first generation, and failed the job.

**Cause.** A new leader knew no admitted workers, so it started with all that were connected.

**Tried.** If a worker reported a running generation, the machines that had been in one counted as admitted. The script and the test passed. One of the simulator's 368 tests then failed, and the change was undone without knowing whether it was the cause.

**Test.** `tests/simulation/test_probation.py`, expected to fail.
