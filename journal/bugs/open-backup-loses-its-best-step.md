# A backup loses its best step to a directory that is behind it

**Found by** the independent test of the cluster. One directory finished the job and its backup. Another then trained to an earlier step with other `--validate` rows and the same `--backup`, whose `best_step` became null.

**Cause.** Readers take [the rows of the latest result](later-results-of-other-rows.md), and those have no results for the backup's later steps. Finishing the job in the second directory supplies them.

**Open.** No fix was attempted, for lack of time to test one.

**Test.** `test_finished_backup_keeps_a_best_step_after_an_older_directory_validates_other_rows` in `tests/cluster/coordinator/test_validator.py`, an expected failure.
