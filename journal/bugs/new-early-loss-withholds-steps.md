# A loss before the first backup withheld the whole run

**Found by** the independent test of the fixes for the saved step: all machines were lost during the first upload, and the job showed no step and wrote no backup until its end.

**Cause.** The backup is a proof only if it has a record of the run, and a new run wrote none before its first manifest.

**Fix.** The first publication is written to `voters/`, without waiting.

**Test.** `test_loss_before_the_first_backup_withholds_no_step`. **Cost.** If `--run-dir` is lost in that time too, the new run needs `retire --accept-unknown-saves`.
