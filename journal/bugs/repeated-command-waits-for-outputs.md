# A repeated command with `--backup` or `--validate` waited for exited workers

**Found by** the independent test of the operator's tools; see [the first fix](new-repeated-coordinator-never-exits.md).

**Cause.** Without `--output`, nothing could tell whether the backup was complete, or the logged results were those of the same rows.

**Fix.** `FinishedOutputs` checks the backup by content, as the leader does after a write, and encodes the rows to compare their hash. If either needs the workers, the command exits with 5 after 6T without one, as it does with `--output`. A ring replay shares the check.

A later independent test found the same wait after `--until-step`, and after a standby had finished the job: only the command's own copy of the history counted, and only at the last step. The shared store's record now counts too, and so do the validation results in its outcome, if they are of the same rows. After `--until-step` the status has no step, because no voter confirms it.

**Tests.** `test_repeated_command_exits_after_another_kind_of_end`, `tests/cluster/coordinator/test_finished_training.py`, `test_repeated_command_exits_after_the_machines_of_its_finished_job`. `test_a_repeated_ring_replay_reports_no_results_of_other_validation_rows` had expected the wait; it now expects exit code 5 and an unchanged result for other rows, and 0 for the same.

**Cost.** The repetition reads the backup's last step and all validation rows. Workers that are to complete either must connect within 6T.
