# A scheduler that was paused before the command began hung it

**Found by** reading Dask's `connect` for [another hang](failed-dask-client-deadlocks-the-next.md), and shown with a listener that never answers.

**Cause.** The kernel accepts connections for a paused process, and the client's timeout does not cover the handshake. The manual's limit of 120 s applied only to later calls.

**Fix.** The start has that timeout too, and ends with code 1.

**Test.** `test_scheduler_that_accepts_but_never_answers_ends_the_start`.

**Cost.** None.
