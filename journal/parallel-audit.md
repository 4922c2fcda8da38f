# Replaying intervals side by side

## Problem

A ring over 16 machines of 8 cores replayed the weekly job at about 350,000 samples/s, a quarter of one host's speed per
core: at batch 65,536 its hops take longer than its arithmetic. But the steps between two checkpoints need nothing from the other steps.

## Who computes an interval

| Option | Numbers | Decision |
|---|---|---|
| A ring of a few machines | Four machines reach 82,000 to 177,000 samples/s, about what one does alone | Not built |
| The existing one-host cluster on each machine | Two holders with three rolling saves each are 14 GB for the weekly model, on a disk of 8 | Not built |
| **One process with the whole state** | 148,000 samples/s on 8 threads, 90% busy, in 3.4 GB; 79% of the step is forward and backward, 18% the dense sums and update | Chosen |

A replay has the right answer for every step, so it needs none of what protects training. Replicas guard state that the
bundle already has. Recomputation finds wrong arithmetic, which the ledger finds anyway. What remains is to tell a faulty machine from a
wrong ledger: the interval runs again from the bundle, on another machine. It must not start from a snapshot, whose moments no
ledger entry covers.

On one host, with 8 threads and 16 intervals, alternating, at a load average of 50 to 130 on 32 cores. Such a load hurts a ring more, so
the processor time is the safer figure. Both include about 3 s for the start.

| Workload, steps | One ring: wall, processor s | Intervals: wall, processor s |
|---|---|---|
| `5m`, 640 | 41, 34, 45; 97, 92, 98 | 16, 15, 19; 62, 67, 70 |
| `small-step`, 8,000 | 72, 61, 72; 116, 114, 121 | 8.1, 7.9, 8.8; 20, 22, 23 |

## Failures

With sixteen intervals on sixteen machines, restarting one interval can double the audit's time.

| Option | Cost | Decision |
|---|---|---|
| Snapshots on the machine's own disk | 1/40 of the time, 2.4 GB more memory, 4.8 GB of disk | Chosen: a restart loses seconds |
| Snapshots on the coordinator or a peer | 38 GB for each round through one machine. Even then, a machine lost halfway costs half an interval, since none is free. | Not built |
| Duplicates on idle machines | One more download each | Chosen: they also cover slow and hung machines, without a detector |

So a machine that never comes back costs up to one interval's time if no machine is idle.

The protocol has one request: a machine reports all that it runs, and the reply lists all that it should run. Lost messages and restarts of
either side then need no code. A seeded simulation drops replies, silences machines and restarts both sides.

A first version duplicated only an interval that had made a step, to leave the coordinator's link to the first copy. A machine
that hung while opening the dataset would have stopped the audit, and `stop` too. Both now have a timeout.

## Evidence for the report

A result file of its own for intervals would have needed a second reader in `report`, `ledger`, `status` and `export`. Instead the coordinator writes the
verified prefix as an ordinary history, and one host keeps each interval's last state where a machine's checkpoints are. No reader changed.

## Getting the checkpoint

A machine reads the bundle if it can, and else asks the coordinator. Responses of 16 MiB, encoded as one buffer, cost the
coordinator 15.7 s of processor time for one weekly checkpoint over TLS, 6.8 s of it in the kernel. Writing each chunk by itself took 10.0 s (single runs, busy host).
Fifteen checkpoints are therefore one to three minutes, against 20 for an interval of the weekly job. A bundle in an object store avoids that.

## Archives

The default was a tenth of the job, and is now a sixteenth. On 16 machines the weekly model's sixteen archives are 7.2 GB each, so a generation
doubles the interval where the disks are too small; doubling keeps the earlier archives on the schedule. The minimum stays at 1,000 steps. Training waits
at each archive, which a large-batch job of ten minutes would notice, and its large steps already suit a ring.

## On real machines

docs/reference/performance.md has the rates. Intervals of 150 steps matched after 70 to 91 s, and the killed worker's after 104 and 118 s. The tables were cut to 500,000 rows, because sixteen
full checkpoints are 40 GB and fit no machine's disk. So the full job has six times the bytes to load, but intervals that are 17 times as long. It was not replayed.

## Left open

A dataset in an object store. Each interval reads scattered blocks from all of it, and no machine can cache that, so such a replay stays on one ring by default.
The machines would have to share their shard caches across intervals.

## The defaults, and the response to each failure

| | Default | Threads |
|---|---|---|
| `replay` | As many as have a thread and fit in memory | The intervals share the host's cores, or `--workers` times `--threads`. Those that finish last get the free ones. |
| `coordinator` | All | A machine runs one interval for every 8 of its `--workers` times `--threads`; more if a step is too small for 8 threads |

- The bundle has only one interval.
- The dataset is in an object store, and a step is short. A ring's machines cache it, but an interval requests every block, one step ahead, at 2.5 ms each.
  `replay` allows that a quarter of a step's processor time; `coordinator` counts it when it compares with a ring.
- The coordinator has `--store`. A parallel replay has only one coordinator, so a number above 1 is refused.
- An interval does not fit the memory of the coordinator's host.
- A ring over 16 machines, or over `--min-workers` if that is more, is likely to be faster. For the weekly job of 1,250 steps on a local dataset, that is below 8 intervals.

| Event | What happens |
|---|---|
| An interval's process or its machine restarts | It continues from the machine's last snapshot. Snapshots take about 1/40 of the time, or follow `--save-interval`. |
| A machine is silent for `--failure-timeout` | The next free machine starts its interval from the bundle. |
| A machine has nothing to do | It duplicates the interval with the most steps left. The first copy to finish counts. An interval without a new step for 12 failure timeouts gets a further copy. |
| An interval's process is blocked, as by a hung mount | It is restarted after 60 failure timeouts without processor time. |
| The coordinator restarts | The machines compute on, and report when it is back. Its progress is in `intervals.msgpack`. |
| SIGTERM, Ctrl-C or `stop` | Each interval writes a snapshot. The same command resumes. After a signal, the machines wait for it. |
| Reads of the dataset or the bundle fail, as in an outage of a mount | The interval waits, and repeats them every second. |
| `worker` gets SIGTERM | It also hands over the training runs on its disk to the replay's other machines, as it does without a leader. A voter of those runs exits with 6. |
| A machine has bad data | Its worker exits with code 2. After a second machine, so does the coordinator. |
| A step differs from the ledger | The interval runs again from the bundle, with newly loaded kernels, and on another machine if there is one. A coordinator that has just started waits a failure timeout for one. Only the same wrong result twice is a `mismatch`; eight different ones are an error. |
