# A worker that misses the end of the job waits forever

**Found by.** The journal listed it; the independent fault test reproduced it. `worker --exit-when-done` on an empty directory was still running 60 s after the job's end.

**Cause.** Only the coordinator announced the end, and after its exit a worker sees refused connections.

The question is which job a `worker` command was started for. It knows that only once it has taken part in one.

| Case | Result |
|---|---|
| One worker of a machine misses the end, because it is paused or restarting | Fixed. Once another has exited for the job's end, the supervisor ends the rest after two failure timeouts. |
| A worker has trained, is cut off or paused past the end, and a peer still runs | Fixed. It asks its peers. One answers yes only if its own last leader ended the job, and that leader's epoch is not below the asker's. |
| The same, and all peers have exited | No fix. Nothing distinguishes that from a power loss of all others, after which the job needs this machine. |
| The command starts after the end, on an empty directory | No fix. A worker that starts before its coordinator has the same arguments and directory, and sees the same refusals. |
| The command starts after the end, on a directory of that run | No fix. Disk and peers may show the end, but they show the same to a worker that starts early for the next job, or to serve an export. |

**Rejected.** A timeout would end the workers of a coordinator that is still queued. A mark that the last command did not exit with 0 is also left by a machine that crashed in the last job and
is now started for the next. A final record on the worker's own disk precedes the last backup, which still needs the worker. A process that lingers at the coordinator's port would end the next job's early workers.

**A second look** at the third case found nothing more to try. Cut the worker off at step k. In one history the others finish and exit; in the other they lose power at step k, and later need its vote and chunks.
It has the same disk, and gets the same refusals, in both. A coordinator that waits for every lost machine never exits after a real loss. Workers have no address of the control store,
and a finished backup is optional, and may be of an earlier run of the same job.

**Tests.** In `tests/cli/test_real_cluster_liveness.py`, the two tests of a worker that missed the end. `test_worker_that_starts_after_the_end_exits` is the fourth case, like the script, and is expected to fail.

**Later.** The wait now has [a deadline and exit code 1](../machine-lifecycle.md).
