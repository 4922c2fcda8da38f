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
