# A new run began on an old read of the backup

**Found by** the second independent test of the core: a waiting coordinator had read the empty backup, and lost its route to it. After another had reached step 1107, it began a new run.

**Cause.** The second read of a witness had a timeout, after which the first counted, whatever its age.

**Fix.** No timeout, for `--backup` and `--output` alike.

**Test.** `test_new_run_does_not_begin_on_an_earlier_read_of_the_backup`.

**Cost.** An outage that begins between a first start and step 0 delays the run, as one before the start does.
