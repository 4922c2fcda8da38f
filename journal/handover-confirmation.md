# The release condition of a handover

## Problem

Independent tests found ten ways in which a machine exited with code 0 while its disk had the only copy of something. The leader ended a
handover when the repair was idle, and skipped it in several states. "Idle" said nothing about copies, and the repair knew only the current run.

## Options

| Option | Verdict |
|---|---|
| Correct the repair's conditions one by one | Not built. It trusts listings, knows neither `runs/` nor another job's layout, and does nothing without a leader. |
| The leader plans from inventories of all runs | Not built. A coordinator that exits first still leaves no handover, and the worker cannot tell that from a shutdown. |
| The leaving machine offers its chunks to its peers (chosen) | Chunks are addressed by step, index and hash, so it needs no layout, manifest or leader. Each leaver lists each peer, which is quadratic in a mass leave; that was not measured above nine machines. |

`handover/sender.py` is the condition. A receiver reads and hashes what it has, asks for the rest, and confirms after its fsync. The leader moves
votes and memory, takes the machine out of later generations, and releases it after a confirmation that began when nothing could write to
its disk any more. If no leader does that, the supervisor runs the same code after its workers have exited, and decides the exit code.

## Limits

The exit code and the supervisor's part were [replaced later](machine-lifecycle.md).

- A shutdown of one machine after the other cannot be told from a shrinking cluster. So one remaining machine gets everything, and the exit code is 0.
- An inactive run has no leader that could replace a voter. The receivers store that the voter left, and with which record. A later leader does not
  wait for it, if the run has not been published in a later epoch. The note is deleted when the machine runs again.
- The same note would be unsafe for the current run: the machines that leave first in a shutdown could form a second quorum.

## What went wrong

- The simulator draws a delay for each message, so delivering the new peer lists changed every seeded history, and three tests then failed.
  Its workers have no supervisor and ignore the lists, so at first it dropped them. That hid [three bugs](changed-tests-review.md#shifted-histories), and it delivers them now.
  In one of the changed histories, slow voters had been left out, 5 of 7 remained, and the loss of a chunk's three holders paused the job until
  `retire`, as documented. Leaving slow voters out later avoided that, but a test with a planted bug no longer caught it, so it was undone.
- Lists of 63 peers exceeded the leader's tested bytes per machine at 200 machines. Above 64 machines the lists now shrink, to 24.
- Each new save of a leaver that still trained counted as progress, so it waited 61 s instead of 25 s for a crashed machine. Only the steps that it had at first count now.
