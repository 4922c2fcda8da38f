# A run that was resumed after its export was deleted

**Found by** the independent test of the operator's tools.

**How it showed.** Non-voters deleted later steps that no bundle had.

**Cause.** Their copy of the record was a few seconds old, and still said stopped and exported.

**Fix.** One function decides whether a run is exported, for deletion and for handovers: the record says so, no later leader has a promise, and no later step is on the disk. A machine also marks that it trains again, so its outdated record no longer tells the others that the run has ended.

**Test.** `test_exported_run_is_kept_if_it_was_resumed_since` fails on e7e2432, and passes now. The script `operations/unexported_steps_are_deleted` exits 0.

**Cost.** A refused edit after the export keeps the run until it is exported again.
