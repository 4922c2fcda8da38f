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

## What finds each wrong value in the coordinator

| A wrong value in | Is found by | Then |
|---|---|---|
| The leader's job | Its checksum before each plan; the record's job hash, on each worker and voter and before an export | The term ends, and the next one has the job from a checked copy |
| The leader's commit record | Its checksum before each record, plan and answer; each voter, which refuses a record that drops an archive or changes the run within a term | The term ends, and the next one reads the disks |
| The leader's ledger | The hash chain, before a voter, the coordinator's directory, a backup or a reader gets an entry | The same |
| A manifest in the leader | Its hash, before it is stored, and in turn for one manifest in 50 ms | The same |
| A value in the control store | Its checksum | It counts as lost |
| The coordinator's directory, or a bad sector there | Checksums and hashes | The history or the manifest comes from a machine |
| The coordinator's code, modules or files of exclusions | An exception that only damaged code raises, ten internal errors in a row, or a checksum | It exits with code 1, and `train` or systemd restarts it |
| The same, or its event loop | A child process whose requests get no answer | It is ended, and restarted likewise |
| A record that the leader proposes | It stays unpublished for 3T, although no voter is slow or missing | The term ends, and the next one reloads its state |
| Other state that keeps a durable save unpublished | A timer outside the leader | The term ends, and after a second one the process |
| A control message, or a history that machines copy | Its checksum | The connection is closed, and the exchange is repeated |

A machine never deletes an archive of its own published record. A voter that refuses an intact record is quarantined. Not covered are a flip in the job
while the coordinator loads it, before its first checksum, and the leader's options, timers and lists of machines, or other damage that raises no error and leaves its port working and no save unpublished. That can stall the job or its readers until the coordinator restarts.

## All series

The harness flips bits in one of three workers, or in the coordinator, at a random time, and compares the next publications with a
clean run. It picks one of about 58 kinds of arrays of 1 KiB or more, each equally often. The other targets are any resident writable `address`,
a `private` page, which the process shares with no other, and a `table`: the anonymous read-only memory, which has the kernels' constants.

| Process | Target | Seeds | Trials | Harmless | Repaired | Stalled | Wrong hash published |
|---|---|---|---|---|---|---|---|
| Worker | Arrays | 31, 35 | 800 | 573 | 227 | 0 | 0 |
| Worker | `address` | 32 | 200 | 197 | 3 | 0 | 0 |
| Worker | `table` | 21, 33 | 300 | 288 | 12 | 0 | 0 |
| Worker | `private`, 20 bits at once | 34 | 150 | 6 | 144 | 0 | 0 |
| Worker, with pairs | Arrays | 51 | 300 | 183 | 117 | 0 | 0 |
| Worker, with pairs and fetched rows | Arrays of any size | 52 | 600 | 337 | 254 | 9 | 0 |
| Coordinator | `address` | 41 | 150 | 150 | 0 | 0 | 0 |
| Coordinator | `private` | 43 | 400 | 394 | 6 | 0 | 0 |
| Coordinator | `private`, 20 bits at once | 46 to 49 | 1,000 | 781 | 218 | 1 | 0 |

In the stall, the coordinator answered requests but published nothing for a minute. The timer for unpublished saves is meant for that case.

The rows with pairs have `--numerics-version 3 --check-mode paired`, on four and five machines, and the second has `BIT_FLIP_MIN_BYTES=1`. Its nine stalls are quarantines of the damaged machine, for which the harness waited while the others trained.

With `--recompute-fraction 0`, 1,910 flips in a worker's arrays and at any address published no wrong hash, 360 of them with an `s3://` dataset. A flip in a table can.

## Small values

The target `small` flips one of the four low bits of a small array's element or a Python number, or a flag. Each kind is equally likely, so it is far denser than real flips, and earlier ones accumulate.
"Before" is the code before the [gradient checksum](gradient-checksum.md) and the [coordinator's fixes](bugs/KB29-damaged-coordinator-stalls.md). T is 1 s, except in the first and the last row.

| Process, code | Target, seeds | Trials | Harmless | Repaired | Without the machine | Ended early | Stalled | Wrong hash |
|---|---|---|---|---|---|---|---|---|
| Worker, before | `small`, 61 | 500 | 367 | 120 | 10 | 0 | 3 | 0 |
| Worker, after | `small`, 61 | 500 | 386 | 105 | 8 | 0 | 1 | 0 |
| Coordinator, before | `small`, 81 | 500 | 466 | 21 | 1 | 6 | 6 | 0 |
| Coordinator, after all but the third fix | `small`, 81 | 500 | 454 | 35 | 1 | 7 | 3 | 0 |
| Coordinator, with [causes for a stop](bugs/KB29-flipped-flags-and-names.md) | `small`, 81 | 500 | 473 | 25 | 1 | 0 | 1 | 0 |
| Coordinator, with that page's two further checks | `small`, 82 | 500 | 468 | 27 | 0 | 1 | 4 | 0 |
| The same | `private`, 20 bits, 73 | 200 | 148 | 52 | 0 | 0 | 0 | 0 |
| Coordinator, before | `private`, 20 bits, 71 and 72 | 1,400 | 1,074 | 323 | 0 | 0 | 3 | 0 |

In the second row's stall, the injector had not answered, while the job trained on. Two of the fourth row's led to the third fix; in the other, flipped flags had stopped the job and kept the coordinator from exiting.
In the third row, the harness still reported four early stops as wrong hashes, because it compared with the last step's; it now compares with the saved step's.
Seed 82's early end probably took two flips, since the second copy of the SIGTERM flag was flipped twice in that series. A stop now needs both copies; no series followed.
