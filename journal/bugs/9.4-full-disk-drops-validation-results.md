# A full disk gave the bundle a wrong best step

**Found by** the independent test of unattended jobs.

**How it showed.** The disk of `--run-dir` filled while validation caught up. The status had best step 1600, the bundle 200, and the exit code was 0.

**Cause.** A result was an ordinary event, whose failed write is only logged. The export asked the status whether all steps were validated, but copied the file.

**Fix.** The leader keeps each result's line in memory, and serves it with the log whatever the file has. So the bundle and the backup have all results. The file is written again until that succeeds; if it never does, the exit code is 5.
The export checks the best step of the bundle that it has staged, with the function that a repetition uses (`audit/bundle_check.py`). A plain `export` of the last step had the same fault without a full disk: it did not wait for the validation. Now it does.
A reader refuses `--step best` for a finished job whose log ends before the results, unless a later term may have run without `--validate`.

The independent test of this fix found that the new check refused a bundle without the archive of the best step. Such a bundle had always named the second best. A validated step now stays a candidate without its archive (`test_a_bundle_without_the_archive_of_the_best_step_names_no_other`).
It also found that the waiting export failed when `train` exited with its last result. It now reads the directory then (`test_an_export_reads_the_directory_if_the_coordinator_exits`).

**Tests.** `test_a_full_disk_keeps_no_result_from_the_bundle_and_the_backup`, `test_an_export_of_the_last_step_waits_for_its_validation`, `test_a_log_that_has_lost_its_last_results_names_no_best_step`.

**Cost.** The log is read once more after each batch of results.
