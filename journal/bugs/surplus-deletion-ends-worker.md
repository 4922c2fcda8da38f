# A read error ended a worker that deleted surplus copies

**Found by** the independent test with a record of clients' requests, as a lead.

**Cause.** The listing of a step was outside the handler for `OSError`. An unexpected error in that thread restarts the worker, which costs a change of generation.

**Fix.** The step is skipped, and the leader asks again.

**Test.** `test_failed_listing_keeps_the_copies_and_the_worker` in `tests/cluster/test_surplus_deletion.py`.
