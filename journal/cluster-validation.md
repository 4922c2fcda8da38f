# Validation on a cluster

## The problem

`train --validate` had a thread that evaluated whichever step was saved when it woke up, and copied the best one to `best/` on its own disk. So two runs of one job had different best steps,
a real cluster had no validation, and the best weights had one copy. That directory's record had also caused five bugs, all from being a second, unreplicated store.

## Where the state lives

| Option | Verdict |
|---|---|
| The workers evaluate inside a step | The fastest for many rows. But it stops training, sends the rows to every machine, and adds a collective that must survive failures. |
| The coordinator pins a step, evaluates it, and keeps only the best in the commit record | The least disk space. But the pins, the results and the best step become consensus state, which repair, backups, handovers and the model checker must all know. A slow validation would hold an unbounded number of pins, and a bundle would depend on timing. |
| **Each validation step is an archive** | Chosen. |

An archive is already published before the next step starts, replicated, backed up, recomputed if it is lost, and exported. A result is then a function of an archive and the rows, and need not be stored safely at all:
the event log is a cache, and a leader evaluates what its log lacks. Nothing was added to the protocol or the commit record. `train` runs the same code in its coordinator, and its thread and its writer of `best/` are gone.

The price is disk space. A job of over 8,000 steps keeps these archives anyway. A shorter one keeps up to 16 instead of up to 8, and they are not thinned on small disks, because the best step must not depend on the disks.

## Which steps

The first idea was the default archives. They are at least 1,000 steps apart, so the small jobs, which overfit most, would have had only their last step. Plain multiples of `steps / 16` would have doubled the archives of a job
of 10,000 steps. So the interval is the smallest divisor of the default archive interval that gives at most 16 steps. A job key was rejected: it would change the job hash, for something that changes no weight.

## The process

A child process evaluates, by URL like any reader, for the [same reasons as the export](unattended-coordinator.md). It lives as long as the coordinator, so the rows are encoded once. The command itself checks only the first
250,000 rows, and a restarted coordinator none, since the workers wait for it at the next archive.

The export of `--output` runs beside the last validation, and waits only before it copies the event log. The last backup may have copied that log already, so the validator writes it again, [as part of that backup](bugs/validation-results-miss-the-backup.md).

A replay in parallel intervals has no run to read from, so `--validate` selects one ring. An auditor who needs the speed can `evaluate BUNDLE --step S` for each checkpoint instead, because the replay compares them all.

## What it costs

`benchmarks.validation_cost --steps 400` on an idle host, in thousands of samples a second. It validates one row for two samples, 80 times the weekly job's share.

| Cores | Default | Only the 16 archives | `--validate` | Niceness of the evaluation |
|---|---|---|---|---|
| 8, all in use | 130.0, 131.3 | 128.9, 134.3 | 121.9, 126.2 | 19 |
| 8, all in use | 131.2 | 152.5 | 123.1 | 0 |
| 16, half of them free | 127.6, 135.1 | 134.9, 129.6 | 130.8, 127.9 | 19 |
| 16, half of them free | 129.1 | 143.9 | 132.4 | 0 |

Three of the six planned rounds hit a timeout that was set too close to their duration, and gave no figures. The archives cost nothing that shows in this noise, and neither does validation on free cores. On shared cores it costs 4 to 6%.
We expected the niceness to remove that, and these runs show no such gain: a niced thread still runs in the gaps of a step, and delays the next one. It stays for rows that take longer than the time between two validations, where
it should leave the cores to training and let validation fall behind; that case was not timed. Each evaluation has a new thread, so those after the last step run at full priority.

## Limits

The rows are scored on one machine, so tens of millions of them delay the end of the job.

## The behavior that resulted

| Subject | Behavior |
|---|---|
| Steps | At most 16: the last step, and the multiples of an interval. That is `steps / 16`, rounded up, and below 1,000 further to a divisor of 1,000. The step at which a job is stopped also counts, until the job resumes. |
| Checkpoints | Each of these steps is an archive, whatever `--archive-interval` is. So the disks, the backup and the bundle need room for them. A job of over 8,000 steps has them by default. A step that was saved without `--validate` counts only if it is an archive. |
| Results | The status and `/metrics` have the last and the best step. The event `validation` has all metrics of each step, and the report plots them. |
| The end | The state stays `running` until the last step is validated. Workers exit only then, and the bundle of `--output` has all results. SIGTERM to the coordinator does not wait. |
| `--step best` | Of a running coordinator, it waits for the steps that are saved by then. Of a run directory, backup or bundle, it reads the event log. A bundle is exported only whole, so export the best step from the run or its backup. A source that lacks the job's last step has the best step so far, with a warning. |
| Restarts | A leader evaluates what its own event log lacks. Give every coordinator the same rows; other rows begin the comparison anew. |
| Replay | `coordinator BUNDLE --validate` finds the same best step. It replays from start to end, not in parallel intervals. |
| Bad input | The first 250,000 rows are checked before the start, with exit code 2, except in a restart of `coordinator`. A later failure is in `validation_error`, and is retried while training goes on. If it outlasts the job, the exit code is 5, `--step best` is refused, and `--output` is not written: repeat the command with readable rows, or without `--validate`. |
| Resources | The coordinator's host needs about a byte of memory for each parameter, and room for the encoded rows in `$TMPDIR`. It downloads each of these checkpoints once. |
