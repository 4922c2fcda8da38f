# A repeated `prepare` failed a job that read the dataset

**Found by** the independent test of the data pipeline. The coordinator exited with 2, as for an altered dataset.

**Cause.** `parts.json` was stored again between a HEAD and its GET.

**Fix.** A whole read of an object that is not pinned starts again after a failed precondition.

**Test.** `test_object_that_is_stored_again_during_a_read_is_read_again`.

**Cost.** None.
