# With an empty store, a job edited another run although its own was unfinished

**Found by** the independent test of the cluster fixes. Job B, which is A with an exclusion, stopped at step 100, and a rerun of A at step 40. With an empty store, B edited the rerun, and its readers got step 40.

**Cause.** [The earlier fix](new-return-edits-other-run.md) made that rerun possible, but preferred only a finished run with the leader's revision to an edit.

**Fix.** An unfinished run with that revision is preferred too, unless it was deleted.

**Test.** `test_unfinished_run_is_preferred_to_an_edit_of_another`.

**Cost.** An edit of one run into a revision that another kept run has needs the first run's store.
