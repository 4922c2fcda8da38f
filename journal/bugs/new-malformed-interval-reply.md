# A malformed reply ended the worker of a parallel replay

**Found by** a reproduction of a lead of the independent tests.

**How it showed.** `worker` exited with 1 at the first reply that it could not decode.

**Cause.** The client of intervals did not handle that error.

**Fix.** It counts as no reply, and the machine reports again.

**Test.** `test_worker_outlasts_malformed_messages`, whose case for intervals failed without the fix.
