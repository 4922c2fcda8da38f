# Taking up the next job

## Problem

A data directory served one run for good. For next week's job someone had to stop every worker and empty its disk, which also destroyed a run that nobody had exported yet.

## Options

None was measured; the choice is about what can be lost.

| Option | Verdict |
|---|---|
| One subdirectory for each run, with none moved | Released directories have `history/` at the top, and every reader would need both layouts. |
| Switch to any coordinator's job | It loses nothing, but a mistyped job file would take all machines away from a run that is still going on, without an error. |
| Switch only if the machine's own record says that the job has ended | A machine that was down at the end would be refused next week. Among 512 there is usually one. |
| **The same, but one machine's word counts for all** | Chosen. A refusal waits one failure timeout for such a machine to connect. |

The run moves to `runs/`, and moves back for its own coordinator, so `export` needs no second way to read it. The workers of a machine share the directory. One writes the
request, all restart, and the first to get an exclusive lock renames the parts; the request file makes that repeatable after a crash.

Without deletion the disks would fill after some weeks. `export` therefore reports its checkpoints to the leader, which marks the commit record if the bundle has the head and every archive. If
that report is lost, the run is only kept. An exported run stays for one more job if there is room, in case the bundle turns out to be in the wrong place.

## Each case of a switch

| The machine's run | What happens |
|---|---|
| It has finished, failed or been stopped, by `stop` or by SIGTERM to its coordinator, as far as any machine knows, or another machine has deleted it | The machine switches. |
| It has not ended | After one failure timeout the worker is refused, and exits with code 2. Nothing is moved. |
| The coordinator's run is one in `runs/` | The machine switches back, and those that joined later switch with it. So to export or resume an earlier run, start its coordinator again. |

| A run in `runs/` | What happens |
|---|---|
| Was exported: `export` has written its last step and all its archives, through a running coordinator, and it was not resumed since | It is kept for one more job, so week 1's run is deleted when week 3 starts. If the free space is less than twice its size, it is deleted when week 2 starts. Your own files in its directories stay. |
| Was not exported | It stays until you remove it. If one of its machines has left, a new run of that job then waits for `retire --accept-unknown-saves`. |
| Is the stale copy of a machine that missed the run's end | It is never resumed as it is: a coordinator recomputes from it, and shows no step before the deleted run's last one. |
| Has no copy, or neither the copy nor the job file is its last revision | A coordinator with an empty store begins a new run at step 0. Resume the bundle instead. |
