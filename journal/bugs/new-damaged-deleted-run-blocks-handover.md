# A damaged copy of a deleted run blocked every handover

**Found by** the independent test of the cluster fixes. Each SIGTERM took 26 s and gave exit code 5, for good.

**Cause.** A damaged run is never deleted, and its chunks [go only to machines with its history](new-handover-skips-damaged-run.md). Those had deleted it after its export.
With a damaged ledger or job file, the leaver could not supply the history either.

**Fix.** A peer's listing has the step at which it deleted the run. An inactive run counts as exported if no machine has a later step of it, and it was not continued under a new id.

**Tests.** `test_damaged_copy_of_a_deleted_run_needs_no_copies` and `test_continued_copy_of_a_deleted_run_is_handed_over`. The reproduction script passes.

**Limit.** Earlier releases recorded no deletion. Such a copy must be removed by hand.
