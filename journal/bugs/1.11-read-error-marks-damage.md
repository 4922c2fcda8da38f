# A failed read marked intact copies as damaged

**Found by** the independent test of the connectors. After a transient EIO the archives were gone, also after restarts.

**Cause.** An error and a wrong hash gave the same result, and a marker was final.

**Fix.** Errors get a marker of their own. Every listing reads marked copies again and deletes the markers of intact ones, which also repairs directories of earlier releases. A worker asks for a new listing after a failed read.

**Test.** `tests/checkpoint/test_checkpoint_store.py::test_copies_are_unlisted_only_while_their_reads_fail`, `tests/checkpoint/test_checkpoint_store.py::test_intact_copy_that_an_earlier_release_marked_as_damaged_is_used`. The script passes.
