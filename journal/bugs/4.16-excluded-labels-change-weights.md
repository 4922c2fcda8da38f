# Records that a job excluded from step 1 changed its weights

**Found by** the independent test of the numerics.

**How it showed.** Other labels or weights of excluded records gave other hashes from step 0.

**Cause.** The prior, the sampling threshold and the epsilons came from the dataset's totals.

**Fix.** With dataset format 3, loading the job subtracts those records from the totals. A replay computes them again from the data, and compares them with the bundle's.

**Test.** `test_excluded_rows_change_no_initial_weight_or_rate` fails on e7e2432, and passes now. The script `numerics/excluded_labels_change_weights` exits 0.

**Cost.** Loading such a job reads the excluded records, or the included ones if they are fewer. This was not timed on a large dataset. An exclusion from step 1 can no longer be added at saved step 0.
