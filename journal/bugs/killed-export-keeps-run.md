# A kill right after the export keeps the run on the machines (open)

**Found by** the independent test of the operator's tools. `coordinator --output` was killed between the bundle's rename and its report to the leader. The repetition exits with 0, but the run never counts as exported, so it is never deleted. Nothing is lost.

**Cause.** `exported_step` is in the commit record, and a repetition that finds the bundle starts no leader.

**Fix.** None yet. Reporting before the rename could delete a run without a bundle. A mark on each machine would not reach the next job's leader, which restores the copies of unexported runs. A repetition that leads again would refuse the workers of an unfinished next job at that URL with exit code 2, which is worse.

**Test.** `test_run_counts_as_exported_after_a_kill_right_after_its_bundle`, an expected failure.

**Cost.** None.
