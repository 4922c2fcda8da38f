# Bit flips with default options, and in the coordinator

docs/internals/integrity.md has the counts. No trial published a wrong hash or an older step, and none failed the job. No flip in a worker stalled it.

## A damaged coordinator stalled the job

**Found by** this campaign. 550 single flips in the coordinator showed nothing, because most of its memory is idle. So each trial flipped 20 bits in the pages that
it had written. About a quarter of those ended the process or its term, which is harmless. These stalled:

| Seed, trials | Trial | Cause, from the log | Fix |
|---|---|---|---|
| 42, 400 | 7 | Every new term hit the same `TypeError`. Each published one record first, which reset the count of crashes. | Only a new step resets it, and ten end the process. |
| | 236 | An exception ended the election task, and the process then hung in its exit. | An alarm ends it after 30 s. |
| | 319 | Damaged bytecode in the decoder of messages. Cancelling the reader hid the exception. | It is raised and counted. |
| | 370 | The name `isinstance` gave another function, so each status request failed. | Counted. |
| | 305 | Connections were reset without a log line. Training went on. | None |
| 44, 1,000, after those fixes | 101 | `accept` raised in the event loop's callback. Training went on. | Counted. |
| | 129, 176, 635 | `NameError` in a future's callback and in the access check, and an unknown opcode. | A logged `NameError` or `SystemError` ends the process. |
| 45, 1,000, after those | 722 | The thread that writes records died. | Its log record ends the process. No campaign followed. |
| | 127 | The tasks that accept connections never ran. | None |
| | 752 | The event loop stopped without a log line. | None |
| | 940 | A `TypeError` in the URL library, before the counted handlers. Training went on. | None |

**Cause.** A new term rebuilds the leader's state, but not the interpreter's. Only a new process does.

**Fix.** The coordinator exits with 1, and `train`, up to eight times, or systemd restarts it. The stalls fell from 5 in 400 trials to 4 in 1,000.

A process cannot detect all of its own damage, so [a second process](bugs/damaged-coordinator-hangs.md) now ends a coordinator whose port does not answer.

**With that process**, seeds 46 to 49 had 250 trials each: 805 harmless, 194 repaired and one stall, trial 218 of seed 47. Its status answered, and said for 60 s that the save waited for
two voters. The stacks showed idle threads, and the event loop sending a message in response to a worker's. So the leader probably repeated a request to them; the flipped
value is unknown. The next coordinator finished the job within a second. The monitor cannot see that, so [the leader checks its own progress](bugs/new-ignored-proposal-stalls.md).

**Tests.** `tests/cluster/test_damaged_coordinator.py`.

## The earlier campaigns

One had a stall in 200 flips, and one a timeout in 1,300, after a flip that crashed its worker. Neither run's directory was kept, so neither can be proven.
Both used an injector that consumed its request with one rename and answered with a second. A crash between the two left the harness waiting, and it reported that as a stall.
That fits the second, whose job had resumed. The first also preceded the fixes for flips that survived a recovery. The old injector was put back for 200 flips in
the arrays of offsets, and lost no answer, so the window is small. With one rename, 800 flips in arrays had no stall. The harness now keeps the directory.
