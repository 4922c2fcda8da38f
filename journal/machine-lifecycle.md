# One state machine for a machine's launch, leave and run switch

## Problem

`worker` exited with 0 in two cases: after a handover, and when it concluded that the whole cluster was shutting down. The independent churn test
sent eight machines SIGTERM and started their replacements 1 s later. All eight exited with 0 and had the only copies, although a coordinator ran.

The conclusion cannot be drawn. Until the first replacement connects, that history equals a shutdown in every message and on every disk. Each earlier fix
had added evidence: leave notices, four peer states in shared memory, the names of lost machines, a flag for a damaged peer list, three exit codes of a worker process.
The worker, the supervisor and the interval agent also had a timer each. They added up to 41 s beside a paused peer, and to 56 s after a restart.

## Options

| Option | Verdict |
|---|---|
| Wait longer before concluding a shutdown | Not built. It moves the window, and without a coordinator no wait reveals a replacement. |
| A `shutdown` command that records the fact | Not built. Schedulers send only SIGTERM, and exit code 0 would keep two meanings. |
| Pass the deadline to restarted workers | [Built earlier, and undone](bugs/new-restart-extends-leave-timeout.md): 26 s instead of 56 s, but it lost a save. The deadline was not the cause; the conclusion that followed it was. |
| The state machine in worker 0 | Not built. It dies with each crash and each switch, and does not exist in an interval replay. |
| The state machine in the supervisor, and exit code 6 without a confirmation (chosen) | A wrong timeout now costs time or a kept disk, and never data. |

## Design

`Lifecycle` has a phase, whose processes it keeps running, and optionally a `Leave`, which has the deadline. It exits with 0 after SIGTERM on two events only:
a leader's release with a handover, or a complete check by a process that started after every process that writes had exited.

- **The supervisor makes no request.** It forks, so it has no threads, and a request to a paused peer blocked it past its deadline. The leaderless handover is a
  process that it kills. The interval agent, the switch and a cold compilation became processes too, so that one loop sees every signal.
- **A vote counts like data.** With the copies made but the voters' disks deleted, a job needs `retire`, and a leader without a store cannot know the last save.
  So a voter that leaves without a leader exits with 6. It exited with 0 before.
- **Progress survives a restart** as the highest count of confirmed copies. A new process first confirms the same ones again. Counting that would let a crash loop wait
  indefinitely, and ignoring it would end a ten-minute handover after one crash. So all repetitions together get as long as the first confirmations took.
- **The wait for a leader ends on two facts:** the last leader announced its exit, and a round of connection attempts that ended after the signal reached no coordinator.
- **A switch** kills the workers, and runs alone. Workers no longer poll for it, and a paused one needs no rule of its own.

The simulator's supervisor drives the same class. Its workers and copies are still models, and it has no switch or interval replay; transcripts cover those.

## Measured

On a shared 32-core host with a load of 30 to 60. The first four rows alternate d4ffc713 and this design three times, with three machines and a small job.

| | d4ffc713 | Now |
|---|---|---|
| SIGTERM to `train` | 0.66, 0.66, 0.70 s | 0.75, 0.71, 0.65 s |
| Launch to the end of 12 steps | 4.64, 4.57, 4.74 s | 4.22, 4.54, 4.06 s |
| The next coordinator's start to the end of its job | 3.46, 3.54, 3.40 s | 3.91, 3.97, 4.17 s |
| Shutdown after the coordinator's exit | 0.44, 0.37, 0.39 s; exit code 0 | 0.42, 0.38, 0.30 s; exit code 6 |
| Eight replacements 1 s after SIGTERM | Exit code 0 without copies | Exit code 0 after 7.3 s, and the job trains on |
| Eight replacements without a coordinator | Exit code 0 without copies | Exit code 6 after 0.6 s |
| A paused peer; the same with a killed worker | 41 s; 56 s | Under 30 s in both tests |

The third row looked like the cost of one more fork. The logs of a fourth pair show 1.49 s from the term's start to the job's end in both. The coordinator took 2.3 s instead of 1.6 s
to listen, before any machine is involved. In that pair, `train` stopped in 0.43 s and 0.59 s.

The price is 25 s for a shutdown whose job still runs, or whose coordinator was killed.

## What went wrong

- The first version waited for a leader only if the job had not ended. A stopped job whose coordinator crashed then kept its votes, and an existing test failed.
  The end of a job says nothing about its coordinator's return, so a coordinator now announces its exit.
- "Leaving" was a flag of each worker process. A restarted worker of a leaving machine could have confirmed a peer's copies before its signal handler ran. The flag is now the supervisor's.

## Limits

**A signal before the first statement.** A process starts with the default action for SIGTERM unless its parent changes that, and only the process's own code can change it afterwards.
So there is a window in any program, [here about 20 ms](bugs/6.31-sigterm-during-imports.md). The status is then that of the signal, and the disk is untouched, so the meaning of exit code 0 holds.

**A machine that missed the job's end** [cannot tell that](bugs/6.30-late-worker-never-exits.md) from a coordinator that is queued or restarting: its disk and its refused connections are the same. Any finite wait
is therefore wrong for some coordinator, and exit code 0 would be a guess. `--exit-when-done` now waits 15 minutes for any answer, and exits with 1, which schedulers retry.
That figure is a choice, meant to outlast the replacement of a coordinator's host. The reproduction script allows 60 s, and so still fails: a limit that short would end every worker during a reboot of that host.

## Each outcome of a planned leave

| Situation | `worker` | Exit code |
|---|---|---|
| It has no vote left, and two remaining machines have confirmed everything | Exits | 0 |
| Fewer than two remain, and the job has not ended | Saves, and waits for replacements until the timeout | 6 |
| Fewer than two remain, and the job has ended | Exits after the last backup. It waits only for machines that the leader lost in the last 12T, or 30 s | 6 |
| Exactly two remain of a stopped or finished job, which keeps three voters | Copies everything, and keeps its vote | 6 |
| The remaining machines are full or unreachable, or this disk is unreadable | Tries until the timeout | 6 |
| It has a vote, and the leader has vanished or a standby answers | Waits for a leader until the timeout | 6 |
| It has a vote, and the last coordinator has exited cleanly or was never reached | Copies what it can, and exits | 6 |
| It votes in an unexported run in `runs/`, and the next job has saved nothing yet | Waits 4T for that save, which moves the vote | 6 without one |
| Most voters' disks are full, or this one has no room for a new run's first file | Keeps its vote. Free some space, and start it again | 6 |

The timeout is 25 s, or 4T if that is longer, from the signal or from the last newly copied chunk or part of a file. It does not run while the last backup is written without an error. Restarts of the worker processes do not reset it.
So a notice of 30 s suffices only if the network can move the data in that time. Until then, the log says every T what is unconfirmed.

While the job is stopped, finished, failed or paused, the votes move only if three machines stay, or if a replacement has joined. Otherwise the machine keeps its vote, and
exits with 6. The exception is a paused or failed job that most voters leave at once, because it could not resume or be read otherwise. Requests of readers remove no voter.
