# Open: a worker that starts after the coordinator has exited waits forever

**Found by.** The journal listed it; the independent fault test reproduced it.

**How it showed.** `worker --exit-when-done` on an empty directory was still running 60 s after the job's end.

**Cause.** It sees only refused connections.

**Fix.** None is possible within the promises. A worker that starts before its coordinator, or during an outage, has the same arguments and the same
directory, and sees the same refused connections, for any length of time. It must wait, so the late one does too. A marker of the last job's end
in the directory does not help: the next job uses the same directories. A timeout would end the workers of a coordinator that is still queued or is verifying its input.

**Test.** `test_worker_that_starts_after_the_end_exits` is expected to fail.
