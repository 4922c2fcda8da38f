# Results on discarded rows outranked the current ones

**Found by** the independent test of the operator's tools, in two ways.

- A job was validated under a clock that was an hour ahead, and then on other rows. `train` printed the best step 800, and `export --step best` wrote step 50.
- A second directory validated a backup on other rows. The original command then exited with 5 at every repetition.

**Cause.** Readers take the rows of the result with the highest time. That was the wall clock at the evaluation, and a stored result never got a new one.

**Fix.** A result's time is higher than that of every result in the coordinator's log. If the check of a backup finds later results on other rows, the leader appends its own again with higher times, and the next attempt stores those.

**Rejected.** The order of the lines: a backup has one file for each result, and the logs of several coordinators are merged.

**Test.** `test_new_rows_replace_results_with_later_times`.

**Cost.** One failed attempt at the backup in the second case. After a clock step, the `time` of results stays ahead until the clock has caught up.
