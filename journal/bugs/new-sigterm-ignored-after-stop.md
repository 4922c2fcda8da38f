# A coordinator that waited for voters ignored `stop`, and then SIGTERM

**Found by** the independent test of the core. `stop` timed out, and the process still ran 20T after SIGTERM.

**Cause.** One field held either an operator's stop or a signal, and the first hid the second. An operator's stop waited for a record.

**Fix.** They are two fields. The stop is [durable without a record](3.20-stop-forgotten.md), so it completes once no machine has connected for 2T, or 6T into the term.

**Test.** `test_stop_ends_the_wait_for_missing_voters`. **Cost.** None.
