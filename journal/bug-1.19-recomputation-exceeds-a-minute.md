# More than a minute was recomputed

**Found by** a reading of the documents. Spare saves were 75 s apart on 16 threads, and there are none below six machines or on tight disks.

**Cause.** The interval grew to keep the copies below 1.7% of the processor time.

**Fix.** Partly fixed: the interval now grows only while the newest spare save lacks its copies. The other two cases are open. A disk without room cannot take a copy. Spare copies below six machines were not tried: they would raise the disk space that `plan` has promised for those clusters.

**Test.** `tests/simulation/test_correlated_faults.py::test_spare_saves_of_a_large_state_keep_their_interval`. `test_tight_disks.py` has the open cases as expected failures. Cost, computed: 7.6% of the processor time for the weekly job on 6 threads.
