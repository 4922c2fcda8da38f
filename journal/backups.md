# Backups outside the cluster

Copies inside the cluster do not survive its loss, and the weekly job would then start again from step 0.

| Decision | Option | Why |
|---|---|---|
| Who uploads | The coordinator, as `export` does | No: 2.4 GB through one link of about 55 MB/s a pair, and it must carry no tensors. |
| | Each chunk's holder | Chosen: 38 MB for each of 64 machines. The price is that a directory must be shared. The coordinator lists the shards before it writes the index, so an unshared one is an error, not a silent loss. |
| Files | One object for each chunk | 4,600 requests to write a step, and as many to delete it. |
| | The machines' chunk files | Each has its index at its end. On 512 machines every new worker would send 1,024 requests to find its chunks. |
| | Shards, and one index for each step | Chosen. |
| The newest backup | One manifest, replaced with `If-Match` | Not all stores support it, and a directory needs locks. |
| | Manifests named by step | Chosen. A deposed leader can only add an old name, and deletes only below its own step. |
| Keeping the step | Naming it in the commit record | Changes the commit protocol for a background task. |
| | Hard links | A crash leaves them behind. |
| | Open descriptors on all holders | Chosen. Saves replace a step within a second, so the other holders must open it before the first one fails. |

The scheduler is outside the Leader and only reads it, so the simulator and the model check need no new state. Its one effect is that `Done` waits for the last backup.

## Measured

`benchmarks/backup_resume.py 50m`: 64 machines, then 48, with a state of 389 MB and an interval of 30 s, on 32 cores with a load average near 100.

| Start of a backup | Uploads | Lost | First save | First new step |
|---|---|---|---|---|
| At the due time | 9.3, 6.1, 2.6 s | 40.3 s | 10.8 s | 27.3 s |
| At the last save before it | 6.9, 5.4, 2.3 s | 23.4 s | 9.3 s | 16.7 s |

The first run lost more than an interval and an upload. Part of that was the benchmark, which counted the time to kill 64 processes. But the saved step can also be
30 s old at the due time, which we had overlooked. The second run was killed after 0.7 of the interval instead of 0.9, so the rows do not show what the change gains.
The weekly model did not fit the shared host, and the cost in goodput was below its noise.

**Found on the way:** a run that resumed a bundle dropped the bundle's archives. With a warm start, its own bundle could not be replayed from step 0. Repair now copies them.

**An altered shard** first failed the job, because shards were verified only when workers loaded them. Falling back after that failure needs a marker, or the next start picks the same step.
The coordinator now hashes the step before it starts, with 8 threads. That reads 2.4 GB once for the weekly job: 44 s if its link carries only 55 MB/s (computed). A restart skips it once the run has published that step.

**Left:** a running job does not restore lost chunks from its backup. A coordinator with `--resume` cannot restart while the backup's store is down.

## The response to each event

Each backup compares `PATH` with the run, and writes whatever is missing or damaged, archives included. The leader reads and hashes each file once
in its term, and again if its size, time or ETag changes. It repeats the comparison every interval, also while the job does not train.

| Event | Effect |
|---|---|
| A holder fails, is lost, or uploads nothing for 30 s | Another holder uploads its chunks. |
| The store is down, refuses, or answers nothing for 15 s (3 failure timeouts, if that is longer) | Training goes on. The backup is tried again within 15 s, and `backup_error` in the status has the cause. |
| An archive cannot be uploaded | The step is stored, but `backup_step` stays. `backup_error` has the cause, and the archive is tried again within 15 s. |
| `stop`, SIGTERM to the leader, or the end of the job | The state stays `running` until the last backup has ended. `stop`, the leader and exiting workers wait for it. |
| `stop` or SIGTERM after the job's end | The last backup is repeated, so damage since then is repaired before the command, the leader or the last workers exit. The state does not change. |
| `stop` or SIGTERM while too few machines are connected to know the saved step | No backup can be written. The exit code is 5 unless `PATH` has the newest step that the coordinator knows of. |
| SIGTERM to all workers, before the coordinator | The job saves and pauses. The workers exit after the backup of that step. |
| The last backup fails for 6 failure timeouts | `stop`, `train` and `coordinator` exit with 5. A coordinator that goes on running keeps trying; otherwise start the job again. |
| `PATH` holds other files or another job, or access is refused | The coordinator does not start. It does start during an outage of the store or the mount. |
| `PATH` holds the job with an exclusion that the run lacks | `train` does not start. A `coordinator` reports `backup_error`. No manifest is written. |
| `PATH` holds a later step without an exclusion of the run | A resume would take that step, so `backup_error` is set until the run reaches it. |
| `PATH` holds a run of the same job, and a `coordinator` would start a new one | It waits for that run's voters, because its own store may have been lost. Resume from the backup, give another `PATH`, or `retire` the voters with `--accept-unknown-saves`. |
