# The independent check of the promises under faults

A check that wrote none of the product listed what the brief and the manual promise while machines fail, recorded what clients send and get back under faults, and compared the two.
It started from the list that was made at e7e2432, and keeps its labels. T is `--failure-timeout`. A * marks what the campaign below checks; the rest was only read, and relies on the test suite.

## The promises

### Kept

| Labels | Promise |
|---|---|
| B1*, B5*, B8*, D1* | The hashes of step k are the same for any worker count, option and failure history. A step that loses a worker is repeated |
| B2*, S1, S2*, S3*, S12 | A step is published once its chunks and ledger are durable on two machines. None is skipped or applied twice |
| S4*, S6*, S7*, S13, S14 | No read returns an older step than one that ended before it. An unknown head is null or 503, also from a replaced leader |
| B4*, B7, D7, D8, M6* | Too few workers pause the job with a reason, and it resumes by itself. An overflow fails it |
| B6, B9*, D3*, F1*, F2, U14 | A replay or a resume gives the same bytes, with exclusions and after an upgrade |
| M1*, M2, M3*, M4*, M7*, O2, O3* | Any number of crashes, pauses and partitions; lost chunk files; an empty or old store or disk; a lost leader |
| M8, S8 to S11, M15 | The quorums of up to 15 voters; the times of saves; archives; bounded disk use |
| M9, M10, M12, M13, M16, M17, M19 | Rerouted links, quarantines and their end, probation, bad data |
| Z1 to Z3, Z5*, Z7*, Z8* | Zones. A loss of all holders recomputes at most a minute, `saved_step` stays, and readers of weights wait up to 90 s |
| K1, K2, K3, K5*, K6* to K9 | Backups: their interval, their resumption under a new `run_id`, training through an outage |
| I1 to I10 | Checksums and recomputation. The campaign checks only that none gives a false alarm |
| O4*, O5*, O6 to O14, C3*, C4, E14 | `stop`, restarts, the next job, well-formed answers, no traceback |
| U1*, U2*, X6*, X10*, P2, P3, R1 to R6, T1 to T6, T8 | Complete bundles or none; edits; warm starts; resumed `prepare` and replay; the object store |

### Changed

| Label | At e7e2432 | Now |
|---|---|---|
| M5* | A silent worker is dropped after T | The steps go on without it after 0.3 s or more. It counts as exited after T |
| Z9*, Z10* | Every leaving worker exits with 0, within 25 s | Exit code 0 means that the disk can be released, and 6 that it must be kept. The 25 s restart with each progress of a copy |
| Z11 | An idle job loses no voter in a leave | It hands the vote over if three machines stay |
| Z4, Z6 | Spare copies from six machines on | With more machines than replicas, if there is room. Large ones are paced over up to 18 s |
| M14 | Eviction of a slow machine | Also for contention, but not if a chunk would keep one holder |
| M21 | `--accept-unknown-saves` may move the step back | It does so under a new `run_id` |
| K4 | A backup never returns a step before `backup_step` | Unless that step is damaged. The exception was there before, and is now stated |

### Weaker

| Label | What is no longer promised |
|---|---|
| B3*, S5*, M20* | One `run_id` through every `retire`. Retiring all voters, or all but one of five or more, renews it. If the store is then lost and the retired voters return alone, the same URL shows an older step under the earlier id. `/v1/ledger` has no `run_id`, so its reader sees a shorter ledger; the hashes are the same. That was a known issue before, and is a stated limit now |
| O1* | A lost store alone costs nothing. The new leader now waits for every voter, or for `retire`. That is the price of never moving back |
| M18* | Prompt rebuilding of lost replicas. It waits for T to 4T, and while crashes recur for the next one. With a crash every 30 s, some chunks always have two holders, so two further losses at once cost a recomputation |
| T7* | Training through an outage of the object store and a lost machine together. A short job has no second copies of shards, and pauses |
| Z9 | An idle job that shrinks to two machines with exit code 0 |
| M11, S7, O5 | The manual no longer has these times: the restart of a blocked worker after 60T or 6T, the wait for confirmations, and the 10 s of a crash loop |

### New

| Label | Promise |
|---|---|
| Z12* | All preemptible machines can be lost at once, also with the leader. The job keeps its `run_id`, needs no operator, and recomputes at most a minute |
| U16* | The bundle of a live run never ends before the step that was saved when `export` began |
| U17* | A bundle has every archive, or the exit code is 5. A lost archive is recomputed |
| O15* | `coordinator --output`, repeated until it exits with 0, leaves a complete bundle |
| O16* | `--retire-after` continues without lost voters and shows no earlier step. They join as new machines when they return |
| O17 | A coordinator that answers nothing for 6T is ended, and a leader that publishes nothing for 12T ends its term |
| M22* | A suspect keeps its vote, and no frame of an earlier attempt is accepted |
| M23* | A held join enters with the next crash, in the crashed machine's rank, or at most 90 s after the last failure |
| M24* | A new leader waits if `--backup` has a later step than its voters |
| I11 | By default two machines compute every step, so no single worker decides a published hash |
| C9 | Any command can be killed and repeated, also after it has succeeded |

## The campaign

Each scenario runs the unchanged programs as separate processes, with a network namespace for each machine and TLS. Readers poll the status and the ledger of every coordinator, and `export`, `stop` and `retire` run beside the faults.
The checker imports nothing from the product. It compares every answer and bundle with a one-worker ledger, orders the reads by their times, and allows a new `run_id` only at a retirement.
After each round of overlapping faults it requires publications within 90 s, pauses all machines, and hashes the chunks on their disks. A disk is deleted whenever its machine leaves with exit code 0.
A traceback or a failed integrity check in any log is a violation. In each run, the checker must also find a wrong hash, an old step and another `run_id` that are planted in the record.

| Scenario | What meets |
|---|---|
| Pairs | Numerics 3 with Muon and the pilot on 12 or 13 machines; kills, pauses, cut-offs, leaves, empty and old disks, lost leaders and stores; then all machines but one |
| Held joins | 12 machines on links of 8 Mbit/s, with a crash every 6 s. Meanwhile joiners are paused or killed, the leader is killed, and bundles are exported |
| Preemptible | Three stable and four preemptible machines, etcd, paced spare copies. The four are destroyed or leave, during an export or with the leader |
| Objects | A warm start with changed targets, from SeaweedFS, with bulk slices; faults in the cold start, a slow machine, outages, one local copy |
| Edit | Exclusions are added, after `stop` or after a kill of the coordinator, while a step is repeated without a paused machine, which then returns |
| Finish | A job with `--output` loses all preemptible machines around its last step, also with the leader |
| Large step | Six machines of four threads, with steps whose forward passes hide the sums |
| Retire | `retire` and `--retire-after` of all voters; their return, also to an empty store |
| Upgrades | A cluster of each of the four releases is killed, and its job is finished under crashes. The release computes the reference |

## Results

57 scenario runs, with 9 seeds on successive commits up to c6a0ff6a, had **no wrong hash, no lost or older step, and no missing copy**. They ran on 8 cores of a busy host, where one seed of all scenarios but the large step took about 9 minutes.
53 passed, and the table below has the other four. One of those was cut short after its violation, and is in no count.

| Counted | Number |
|---|---|
| Runs | 6 of pairs, 6 of held joins, 7 preemptible, 7 of objects, 6 of edits, 4 to the finish, 1 with a large step, 4 of `retire`, 16 upgrades |
| Checked | 44,413 answers, 41,204 steps, 219 audits of the disks, 70 exports and 20 unattended bundles |
| Faults of machines, each of one or more | 222 kills, 72 pauses, 21 cut-offs, 21 slow machines, 33 empty and 21 old disks; 16 losses of all preemptible machines |
| Leaves | 97 with exit code 0, whose disks were deleted, and 3 with 6 |
| Faults of coordinators and stores | 47 kills, 10 pauses, 25 lost control stores, 10 outages of the object store |
| Operators | 36 edits, 12 retirements of all voters |
| What the product did | 826 generations, 90 suspicions, about 36 joins in the change of a crash, 16 paced rounds of copies, 13 adopted generations |

| Violation | Cause | Outcome |
|---|---|---|
| Z8, in three runs: `export` exited with 1 at once, after the loss of the leader and all preemptible machines | The new leader knew of no absent machine. After a first fix, it still failed just as the replacements connected | [Fixed](bugs/3.25-export-while-paused.md#again-under-a-new-leader). No later run shows it |
| Z5, in one run: a recomputation from a step that was published 91 s earlier | The checker. An earlier recomputation had saved that step again, and only 42 s of training were lost | The checker counts from the last save of the step. The limit of 60 s is unchanged |
| B4, in one run: the state was `failed` | The checker. A save in flight passed the `from_step` of an edit, which was refused with exit code 2, as documented. The run then continued with its earlier file | The checker allows exactly that refusal |

The first form of the campaign missed two of its targets, which only its event counts showed. On fast links a change of 12 machines took so little time that no join was held, hence the slow links. And the cold start had ended before the first fault.

## The repetition on the final code

A second independent check repeated all twelve scenarios once on 8a606133, after the last cluster fixes, with seed 8. **All passed**, in 502 s on 8 cores of a busy host.
It checked 8,301 answers, 11,059 steps, 43 audits of the disks, 10 exports and 5 unattended bundles. The product went through 163 generations, 22 suspicions, 10 joins in the change of a crash, 4 paced rounds of copies and 4 adopted generations.
All 25 leaves exited with 0. The two recomputations began at steps that were saved 10 s and 17 s before the loss. Two further exports exited with 1, because the only coordinator had just been killed.

## Not checked

- Eviction for contention. A test cannot make a real kernel report steal time, so only the simulator covers it.
- Whether a bulk slice moved. The scenario has bulk slices and a slow machine, but no event shows a move.
- Power loss, full disks, flipped bits, overflows, parallel replay, more than 13 machines, and several workers on one machine. `tests/faults/` has those.
- The times of a stop after a failure, which a busy host cannot measure.
- A seed fixes the faults but not their timing, so a run does not repeat exactly.
