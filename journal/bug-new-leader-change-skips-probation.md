# Joiners skipped their probation at a change of leader (open)

**Found by** the independent test of the cluster. Two quarantined joiners without the dataset entered the new leader's first generation, and failed the job.

**Cause.** A new leader knew no admitted workers, so it started with all that were connected.

**Tried.** If a worker reported a running generation, the machines that had been in one counted as admitted. The script and the test passed. The simulator's history of seed 2526 then stayed paused, waiting for a voter that was retired again and again. It passes without the change, which was undone. Whether the change caused that state or only reached it is not known.

**Test.** `tests/simulation/test_probation.py`, expected to fail.
