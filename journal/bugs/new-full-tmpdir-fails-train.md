# A full `TMPDIR` failed a finished `train`

**Found by** a reproduction of a lead of the independent tests.

**How it showed.** The job finished, its coordinator restarted in a loop, and `train` exited with 1: "the launcher exited with code 1".

**Cause.** The settings and the outcome travelled through temporary files.

**Fix.** They are memory files, where Python has `memfd_create`.

**Test.** `test_train_needs_no_space_in_the_temporary_directory`, which failed without the fix.
