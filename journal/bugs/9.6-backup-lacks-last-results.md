# A backup lacked the last validation results after exit code 0

**Found by** the independent tests of unattended jobs (9.6) and of disk faults (9.13).

**How it showed.** The coordinator was killed, or its write failed, between the last result and its copy in the backup. The command or its repetition exited with 0, and the backup named another best step than the bundle, or none.

**Cause.** Only the process's memory knew that the backup was behind. [The first fix](validation-results-miss-the-backup.md) retried the write, but still replaced the whole log, so a delayed earlier write could take results back, as the independent test of the operator's tools showed.

**Fix.** Each result is also a file of the backup that is named by its content, and a log's name has its size. `find_backup_problem` compares what a reader would get with the expected results, after each backup and in a repetition. A repetition copies missing results from the bundle, and needs no worker for that.

**Tests.** `test_the_backup_gets_the_results_of_the_bundle`, `test_an_earlier_event_log_that_arrives_late_replaces_no_later_one`, and `test_interrupted_ending.py`, which kills the command at each write.

**Cost.** Up to 17 small files, which each backup of a validated job reads, together with the event logs.

**After the independent test of this fix.** A repetition that had to write the backup again evaluated whatever rows `--validate` had by then, or none, so the backup could name another best step than the bundle. It now takes the bundle's results, and evaluates nothing (`test_a_backup_that_is_written_again_has_the_results_of_the_bundle`).
The check also took an intact backup of format 1 for incomplete; it now converts the record as readers do (`test_the_backup_of_an_earlier_release_is_complete_for_its_bundle`).
It also ignored the loss, which may be altered in a line without a checksum (`test_a_result_without_a_checksum_is_compared_by_its_loss`).
