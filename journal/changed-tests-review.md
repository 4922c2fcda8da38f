# Changed tests and promises since e7e2432

These are the verdicts of an independent review, by a model that wrote none of the reviewed changes.

## Shifted histories

The simulator dropped the peer lists, because delivering them shifted its seeded histories and tests failed. It delivers them now.

| Failure | Cause | Change |
|---|---|---|
| The loss of all holders paused 7 machines | [Product](bugs/new-late-voter-loses-its-vote.md) | Test unchanged |
| No read quorum after the loss of a zone | [Product](bugs/new-slow-voters-unbalance-zones.md) | Test unchanged |
| A renamed machine was refused | [Product](bugs/new-renamed-machine-refused-as-copy.md) | Test unchanged |
| "The head went back" in `test_store_that_is_older_than_a_voter_…` | Test: store and disks all had the publication (1, 3), so the store was not older. An old store beside an old disk of three voters is outside the model. | It waits until the store is older |
| `test_stop_below_min_workers_…` saved step 24, not 23 | Test: one worker had finished 24, and the others had it pending | It requires the highest step in memory |
| `test_many_joiners_are_not_postponed` | Test: 3 of 21 joiners were late, and their own join was postponed as documented | That was a fault of the product, and the changed test was weaker; [corrected](#the-comparison-with-the-released-tests). |
| `test_leader_goes_on_after_the_loss_of_one_of_two_zones` | Test: it counted voters between a slow one's exclusion and its successor's entry | The changed test was weaker, since it allowed 6 and 6 without a cause; [corrected](#the-comparison-with-the-released-tests). |
| Seed 2526 never finished | Simulator: one of two voters was destroyed before the first publication. `retire` then asks for `--accept-unknown-saves`, as documented. | The operator passed it after any refusal before the first publication, which was weaker; [corrected](#the-comparison-with-the-released-tests). |
| `notices`, seed 56, at 3496a9b | Simulator: the lease check stores the leader's own epoch again; all three epochs were 2 | The assertion allowed more than that; [corrected](#the-comparison-with-the-released-tests). |

The review itself wrote the changes in the fourth to eighth row, so a second review checked them. It found the sixth and the eighth slightly weaker.
The late joiners must now join too, the seventh has a lower bound, and the operator passes the flag only after a refusal.
Seeds 10,000 to 10,029 passed in each of 20 scenarios, of which four were new combinations.

## Tests changed in this round

| Test | Verdict |
|---|---|
| Fault tests and their reference use `--recompute-fraction 0` | The same timing as before, but weaker about the default options, with which only 15 tests ran; [corrected](#the-comparison-with-the-released-tests). |
| One-time planted faults count across restarts | Weaker: a failed check now restarts the worker, and no test had the fault in the new process; [corrected](#the-comparison-with-the-released-tests). |
| Handover and backup audits, the model check, the simulator's disks | Stricter: only checks were added. |
| Simulator: a leader may store its own epoch again | Weaker: it required neither a read nor that this term had stored the epoch; [corrected](#the-comparison-with-the-released-tests). |
| Simulator: a ring below `min_workers` may save | Weaker: it was also allowed without a stop; [corrected](#the-comparison-with-the-released-tests). |
| Simulator: recomputing from step 0 despite an origin | Allowed only in the new scenario with edits. |
| `test_leaving_machines_wait_for_a_crashed_one_…`, `test_spare_saves_of_a_large_state_…`, `test_a_lost_archive_…`, `test_altered_shards_…`, the unfinished batch job, the copy of a file | Each asserted a bug, and now asserts its absence. But the first lost its upper bound; [corrected](#the-comparison-with-the-released-tests). |
| `test_the_verdict_counts_the_replayed_intervals` | As strict: "do not join" has another case. |
| `read_steps` in `test_directory_reader.py` | Weaker: any `stop` could fail. **Restored:** it must fail in a single directory without a head, and answer elsewhere. |
| `test_machines_cache_their_share_…` | Weaker: no shard was repaired from the store any more. **Restored** by damaging both copies. The two other outage tests are as strict. |
| Format 3 in the tests of `prepare`; the thread count; the count of throttled reads; new arguments | As strict: exact expectations of documented changes. |
| `test_sigterm_to_the_whole_cluster_writes_a_last_backup` (new in this round) | It allows a null `saved_step`, but compares the backup with the published record. As strict about the backup. |
| `test_a_backup_of_a_later_revision_…` (new in this round) | Another set-up, with the same assertions. |
| `copied_parent` in `test_warm_start.py` | As strict: its `from_step = 30` was the trigger of a bug, and no assertion changed. Such a run of e7e2432 still resumes. |

## Tests weakened before this round

| Test | Verdict |
|---|---|
| `test_worker_fails_at_each_phase_of_a_save` | **Restored** as `scale` cases with all faults on one machine. They passed, in 46 s and 284 s. |
| `test_worker_fails_in_each_phase_of_a_step` | The slices have every failpoint. The three original `scale` cases passed, in 553 to 691 s. |
| The capped link | **Restored** as a `scale` case in which the machine returns with its disk. It passed in 234 s. |
| `test_abandoned_save_…` | As strict by reading: `min_workers=3` makes the watched machine a member of the blocked generation. `BOUNDED_DISK` allows only the spare saves that the record names. |
| The minority leader | Right: three of five voters are no read quorum. Progress is required with five of seven. |
| The 40,000 steps | As strict: every step is still compared, and the crash is after step 40,000. |
| `test_raw_columns.py` | As strict: the declarations only avoid the refusal of undeclared codes. Every level is still compared. |
| `test_integrity.py` | `--recompute-fraction 1` is now the default. |
| `test_an_abort_at_every_frame_is_recovered` | The version that failed chose frames by their order; the present one by their keys. It passed on one core. |
| The bit-flip campaigns | See [bit-flip-campaign.md](bit-flip-campaign.md). |

## The last changes, and the restorations

A third review, which wrote none of these changes, compared each with the test that it replaced.

| Change | Verdict |
|---|---|
| `test_worker_fails_at_each_phase_of_a_save[111111]` | As strict: the machine, the six failpoints and the waits are those from before 49dc8bd. It is a `scale` case, so CI runs only the one with three machines. |
| The capped link, with its disk | As strict: the old ending, after a stricter assertion on the durations. It is a `scale` case too. |
| 6fee69c, `count >= 6` | Still weaker than at e7e2432; [corrected](#the-comparison-with-the-released-tests). |
| 6fee69c, the late joiners | Still weaker than at e7e2432; [corrected](#the-comparison-with-the-released-tests). |
| d76b007, the simulated operator | Still weaker than at e7e2432: the product decided when the flag was passed; [corrected](#the-comparison-with-the-released-tests). |
| `is_table=False` in `bit_flips.py` | As strict: callers without the argument flip writable memory, as at e7e2432. |
| The start order in `test_follower_takes_over_with_the_values_of_an_edit` | Weaker: the follower no longer ran while the edit was published, which was the bug's trigger. **Restored** as a second case. Its leader has a long failure timeout, so that it does not resign while its machines start. The review wrote this case itself; its assertions are unchanged. |

## Tests changed since d76b007

A fourth review, which wrote none of these changes and edited no test, read each of them. It also ran the earlier forms of the fault tests below on the new code.

| Change | Verdict |
|---|---|
| `spare_copies=0` in `test_leader_that_gets_sigterm_…` and `test_quarantine_of_a_flapping_machine_…` | As strict: five machines had no spare copies before. With the default, both fail with no copy of the saved step, but that is no bug. They terminate every machine that has a chunk, which is now four of five. That is a shutdown, whose last copy the simulator does not make. With the default and any three of the four, all 8 cases pass. |
| `spare_copies=0` in `test_chunk_lost_after_the_last_save_is_repaired` | The same copies as before, but no test had the default; [corrected](#the-comparison-with-the-released-tests). |
| `many_chunks` in `test_spare_copies_leave_room_for_saves_and_archives` | Weaker: another workload kept the old expectation. Both jobs run now, but no test showed why the old one gets 5 copies instead of 6; [corrected](#the-comparison-with-the-released-tests). |
| `--failure-timeout 60` in `test_follower_takes_over_with_the_values_of_an_edit` | Accepted, although it raises a limit. The original wrongly assumed that a leader without machines never resigns. Only that leader has the long timeout; the successor and all assertions are unchanged. Without the option, the case passed three of three runs at a load of about 100. |
| `test_job_that_has_ended_recomputes_its_lost_checkpoint`; `test_capacity.py`; the two counts of a model's downloaded bytes | As strict: exact expectations of documented changes. |
| The model check | The earlier configurations keep their actions and invariants. But after a vote's transfer the product skipped the rule for zones and the model did not, which hid a bug; [corrected](#the-comparison-with-the-released-tests). |
| The simulator's `Leaving` and `file_system_id`; the fixtures for handovers and S3 | As strict: they follow the protocol. |
| The mocks in `test_stop_request.py` and `test_object_store_tls.py` | As strict: a new argument, and the request id that S3 sends. No assertion changed. |
| `bit_flips.py` | Stricter: it also compares the weights hash, and reports an older step. A broken HTTP response is repeated within the same timeout. |
| The `accept` defect in `test_damaged_coordinator.py` (new since d76b007) | As strict: the first form crashed the coordinator's start-up check, before the event loop that it was meant for. |
| Nine expected failures of `test_known_data_issues.py` that moved to other files | As strict or stricter. Their original forms pass too. |
| `test_job_selects_a_float32_key_by_its_shortest_digits_and_refuses_others` replaced an expected failure | Weaker: that required the exact digits to select the key, and this requires a refusal. Not restored, because [selecting gave CSV and Parquet different hashes](bugs/new-float32-range-loses-end.md). |
| Two commands of `test_release_1.py` take an upgrade step | As strict about the bytes. But a documented command of that release no longer runs unchanged; see the refusals below. |
| `test_each_altered_field_…` passes the forged job hash too | As strict: without it, the new refusal would make every case pass. |
| The marker of a switch; both copies of `best.json`; the paused runner; `upload_file`; bodies that became functions | As strict: other set-ups with the same assertions. |
| Two cases of `test_job_does_not_overflow` and `test_peers_that_the_last_leader_never_saw_…` (both new since d76b007) became expected failures | Weaker: their fixes were undone, for `init` and for the [shutdown](bugs/new-crashed-peers-not-awaited.md). The assertions are unchanged, and the marks are strict. |
| The paused write; the deleted backup; further seeds and cases; removed `xfail` marks | Stricter. |

## The comparison with the released tests

An independent reading of the whole difference from e7e2432 in `tests/simulation`, `tests/faults` and `tests/model_check` found six checks weaker and five doubtful.
The reviews above had mostly compared a change with its predecessor. The author of the corrections wrote this section.

| Finding | The released form on today's code | Correction |
|---|---|---|
| All 20 joiners within 4 s only without late messages | Fails: 6.9 s | [Product fixed](bugs/new-late-joiners-postponed.md); the released test is back unchanged |
| No upper bound on the exit with `restart_delay_s=1000` | Fails, and is wrong: it requires the leader to give up within 5T. Until then, the history equals one in which the machine returns after 10T and must get the handover. | The leader must hand over after 10 s and 22 s, and give up 30 s after the crash, within 1 s. The exit time is a timer of the real worker, so `test_handover_timeout.py` requires it within 25 to 30 s. |
| 7 and 7 voters at step 20 | Fails, and is wrong: e7e2432 itself fails it on 37 of 100 seeds, and today's code on 32. The record that omits a slow voter has no successor yet. | An exact count at step 20: 7, less the slow voters of a zone that this record omits. Exactly 7 and 7 without late messages, and in the first record with successors. Five seeds each. |
| Spare copies (3, 5) instead of (3, 6) | Fails, and is wrong: e7e2432 reached 6 with spare copies on machines that had room for 2.3 to 2.8 saves, against its promise of three (Z6). | A further test requires each chunk on every machine with room, up to 6, and on no other. |
| Plans that only save skip `min_workers` | Wrong only during a stop, which saves below it | Allowed only in a generation that was started after a stop, by a coordinator that has not resumed it |
| A leader may store its own epoch | Wrong only for the lease check of a read, which is new | An election has the released assertion. A lease check needs a pending read, and must repeat the epoch that this term stored. |
| Stops miss leaders without the lease | Passes | Restored: they get the stop, and keep their term |
| A forced retirement | Seed 2526 fails, and the test is wrong: e7e2432 also needs the flag if one of two voters is destroyed before the first publication. That looks like a lost store, after that voter saved with other machines. | The released command is always sent. The flag follows only in that case, which the simulator decides without asking the product. |
| `spare_copies=0` in `test_chunk_lost_after_the_last_save_is_repaired` | Its precondition fails, since the spare copy remains | It also runs with the default and one or two damaged disks, and requires all three copies back |
| Four planted faults do not recur after a restart | All four fail, and are wrong now: a fault of each process occurred once only because no process was restarted. A repeated one must exclude the machine or fail the job, as at e7e2432. | `test_recurring_faults.py` has the released faults and requires those outcomes, with and without recomputation |
| `broken-core` and others lack the default recomputation | Those added pass | `broken-core` and seven more tests run with both values. The rest, such as those of `test_failpoints.py` and `test_disk_faults.py`, run only without recomputation, to bound the time of CI. |

The other removed or changed lines:

| Change | Verdict |
|---|---|
| `test_exclusion_is_added_while_…` stopped its readers while the old job file was refused | Weaker. **Restored:** they run throughout, and may see only that refusal. |
| The model applied the rule for zones after a transfer, and the product did not | It hid a [wrong answer](bugs/new-transfer-disables-zone-rule.md). Both call one function now, and two configurations have zones and transfers. |
| `has_outdated_followers` in the scenario `revision` | As strict: the old job file still leads, as a follower's. A new process with it is refused, which the scenario with edits covers. |
| The simulated worker's failure cause `origin`; the disk's check of a commit | As strict: they follow the protocol. |
| The interval of a large state's spare saves; 4 copies of a recomputed checkpoint | Stricter: a shorter interval, and a further copy. |
| `bit_flips.py`, `remove_terminated_machines`, the parameters of `test_failpoints.py`, `test_gray_failures.py` and `test_mixed_faults.py` | As strict or stricter: every released case and assertion remains. |
| The reference run uses `--recompute-fraction 0` | As strict: that was its value. |

Seeds 20,000 to 20,299 passed in each of 23 scenarios, with the stricter simulator and no forced retirement, before the two fixes of the product.

## Promises that became weaker

The comparison is with the manual of e7e2432.

| Promise | Now | Which was wrong |
|---|---|---|
| P2: an output has one writer | **Restored**, also in an object store that has conditional writes | The code |
| X5: a variant stays if one input file has both | **Restored**, after three other rules were undone. More spellings are variants now: `t`, `f` and `2,5`. Their [regression](bugs/new-released-exclusion-gains-variant.md) for released exclusions is fixed | The code |
| F4: old datasets can be repeated | **Restored** for `rebuild`. Not for what 2dec89c misread, a source that changed while it was read, or a damaged download | The code for one range, and the changelog's list otherwise. The exceptions are effects of earlier bugs, and weaken the promise |
| P15: 1.5 to 2.2 GB | **Nearly restored**: 2.2 GiB, which is 7% more | The code, which needed 3 GiB. The unit was changed to match the remaining peak of 2.24 GB |
| Z11: an idle job keeps its voters | **Restored** for stopped and finished jobs. Weaker for a paused job that most voters leave at once | The code for the first. The exception changes released behaviour and its promise, in favour of M6, which contradicted it |
| Z5: at most a minute is recomputed | The sentence is back, and holds below six machines too. But the conditions only moved down the page: room for three saves, and copies within 30 s. **Newly weaker** (Z4): with room for one spare save, the old one goes first | The code for small clusters. The document for disk space and slow networks. The gap is the price of spare saves on disks that had none |
| U4: the chain hash covers the excluded ranges | **Still weaker.** An altered or added later exclusion no longer passes, but the removal of all does, unless the job hash is given. The table in `audit.md` has the old words, and the text below it the exception | The document: it contradicted the stable hashes of published steps. A known issue |
| P1: any split into files gives one hash | **Still weaker**, for similar spellings of an excluded key. Without any decimal mark, `2,0` also depends on a file's separator | The document for the first, which contradicted X5. The second is an open bug |
| U1, P2: output is complete or absent | **Still weaker**: not in an object store; a bundle also not in a mount point or under a read-only parent | The document. No reader accepts the remains |
| U13: `rebuild` exits with 4 for an altered file | **Still weaker** for a file with an excluded record, if the bundle is of an earlier release or a tool may have converted the column | The code, which is fixed for other edits. The rest is weakened to match a known issue |
| Z10: exit within max(25 s, 4T) | **Still weaker**: that long without progress; then exit code 5 | The document, whose limit lost data |
| Archives are never deleted | They go with their exported run | The document; `operations.md` said so |
| `rebuild` uses the indices that excluded values selected | It tries 32 pairings of files, then exits with 2 | A new limit |
| The job keeps its exit code if the last backup fails | It exits with 5 | Stricter, but a change for scripts |
| A3, N14: every connection is mutual TLS | **Newly weaker** in words: a link within one host is only authenticated, and `etcd://` is plaintext | The document. The released manual had both exceptions elsewhere, and the code is unchanged |
| B2, B3: resume from the saved step; steps only move forward | **Newly weaker** in words: after a recomputation; within a `run_id`, and without `--accept-unknown-saves` | The [document](promise-conflicts.md); the exceptions were on other pages |
| Once every voter has answered, the leader proceeds | **Newly weaker**: not with two voters, no stored record, and one empty or restored disk | The document and the code, which moved the saved step back |
| A shutdown of all machines exits with 0 | **Newly weaker**: 5 without a coordinator, if peers vanished without notice | The code, which took silence for a shutdown. But the new sentence also covers an [open regression](bugs/new-shutdown-without-notices.md), in which an orderly shutdown exits with 5. So it is in part weakened to match a bug. Since 63bb4cb, a shutdown after the loss of a running job's coordinator exits with 5 too |

## New refusals of use that the released manual allows

These were added since d76b007. The changelog's upgrade steps have the earlier ones.

| Use | Why it is refused | Can the refused use be correct? |
|---|---|---|
| `verify --expect CHAIN_HASH` of a bundle with an exclusion after its last step ([no longer](bugs/new-finished-bundle-needs-job-hash.md) of a finished one) | That hash does not cover it | Yes: an honest bundle needs the job hash too |
| `--preprocessing` of format 1 with excluded records; it used to warn | The values were not stored | Yes, if they were excluded by index or are passed again |
| A range over a cell that only a global `--missing-value` makes missing, in a `--key` column that is no feature | It may be an identifier | Yes: `90..` on days past due with the code 999 was right |
| Two files with the same values | The rows would count twice | Rarely |
| A float that stands for several integers, in a column with exclusions | An erasure could be missed | Yes, for exclusions of an earlier release, which did not record the keys' length |
| A cell like `1.500` that only an undecided decimal comma would exclude | Likewise | Yes |
| A job's exact float32 digits, its string `"1,5"` for a number, and its dates or periods that `--date-format` reads otherwise | They selected other records, or none | No |
| A job's dates that a `--date-format` could change, on a copy without `notation.json` | The format is unknown | Yes |
| `rebuild` with an edited cell in an ignored column of an erased file | The file is altered | No |
| `init` with weights that overflow at every learning rate, except with `--trials 0` | Its job would fail | No |
| `worker --data-dir` on a directory of `train`; API lists of other than strings or numbers | They damaged the directory, or raised a built-in error | No |
| A new leader waits after a voter's directory was copied, moved or given another owner: for all of fewer than five voters, and with two and no store, for the operator | It may be a restore | Yes |
| `stop` and SIGTERM exit with 5 if the backup of an ended job cannot be read | It may be damaged | Yes, during an outage |

## Changes from c14f776 to 8067c55

An independent review of the diffs, which ran no test. It also compared every fault, simulation and model check file with removed lines against e7e2432.
Those that the table omits are as strict.

| Test or promise | Verdict |
|---|---|
| `simulation/test_handover.py`, a crashed machine never returns | **Weaker** than at e7e2432: 27 to 29 s, not under 5 s. Real workers are tested to exit with 5 after 25 to 30 s |
| `simulation/world.py`, `faults.py` | Narrower than at c14f776, but **weaker** than at e7e2432: a stop may save below `min_workers`; the loss of one of two first voters needs `accepts_unknown_saves` |
| `simulation/test_correlated_faults.py` | The original cases are **weaker**: fewer than 7 voters per zone after slow ones; 5 copies, not 6. New cases check both rules exactly |
| `faults/test_crashes.py` | The readers run throughout again. It still expects a refusal of the old job file, with which e7e2432 went on |
| `faults/test_failpoints.py`, `test_gray_failures.py` | The original cases run only with `scale` |
| `model_check/model.py` | It now skips the check of a zone's loss after a transfer between zones. No configuration of e7e2432 has transfers |
| The xfail for a deleted run | It was **weaker**: the older step was still resumed, under a new `run_id`. Since [restored](bugs/new-stale-voter-revives-deleted-run.md) where a machine has recorded the deletion of the same revision. An unrecorded deletion is a known issue and an expected failure again |
| The xfail for concurrent senders | **Weaker**: one vote each within a timeout, not at once |
| The xfail for a category like `1.234` | **Weaker**: the new test expects other rows to decide it, and a refusal if none does. Its known issue was removed although it held; it is back, with an expected failure |
| The xfail for many archives | Replaced by a limit of 1 s of CPU time, which tests the symptom |
| `init --trials 0` reads no record | It trained on up to 16 MiB with large sample weights. Since **restored**, with its test |
| An undecided category like `2.000` in a semicolon file | A **new refusal**, with an upgrade step. Its rule has [changed since](#changes-since-60aac40) |
| `verify --expect CHAIN_HASH` | It accepts an exclusion past the last step again, and prints that it is not verified |

## Changes since 60aac40

An independent review of the diffs, which ran no test. No test of e7e2432 changed, and no seed or workload of an existing test was reduced.
Each known issue of the README has a strict expected failure, and each expected failure has a known issue.

| Test | Verdict |
|---|---|
| `test_a_coordinator_that_answers_but_never_publishes_exits`, a former xfail | **Weaker** in time: 120 s, not 20 s; the exit took 44 s. Stricter about the exit code and the cause |
| `test_row_without_a_mark_…` | **Weaker** in a semicolon file: if only 2 is known, `2.000` scores as 2 and is no longer refused. That is a known issue. Stricter with commas and tabs |
| `test_job_does_not_overflow[64-0-…]` | **Weaker**: an expected failure again, because `--trials 0` reads no record, as released. The test of that promise is stricter |
| The two mocked xfails for quarantines | Stricter: simulations of a renamed machine, a restart and hung disks replace them |
| The xfails for a UUID, a two-digit year, a released key, data frames, a damaged `state.json` and a replay's checkpoints | As strict or stricter as ordinary tests. The first and third leave a narrower expected failure. `3/15/20` is refused, which its xfail allowed |
| `test_deleted_runs.py`, and the deleted run in `test_next_job.py` | Stricter at that commit: the same `run_id` and no older step. A later change weakened the first; [restored](#five-restored-tests) |
| The xfail for an early SIGTERM | Stricter: deterministic, and strict |
| The message in `test_pending_exclusions.py`; the search for the leader in `test_last_backup.py` | As strict |

| Promise of e7e2432 | Now |
|---|---|
| Z10: a shutdown exits with 0 | **Newly weaker**: 5 after the loss of a running job's coordinator, or with a damaged `peers.json` and no leader. Exit code 0 [lost data](bugs/new-replacement-during-outage-exits-0.md) |
| S5: only a resumed backup changes `run_id` | Partly restored. **Still weaker** for a deleted run without a record of the deletion, or with another revision of the job. Both are a known issue, but only the first has an expected failure |
| Z9: a leaving machine hands over its votes | **Newly weaker** in words: not those of a deleted run, so a return to it may need `retire`. It is a sentence in `operations.md`, not a known issue |
| M10: a blocked disk is quarantined after 3T | **Newly weaker** if most disks hang, in favour of M16, which contradicted it. M16's pause then comes within 3T, not T |
| I6: an excluded machine stays out | Restored under a new name. **Newly weaker** in words: only within that run. While only one machine is usable, an excluded voter stores commit records |
| U13: `rebuild` accepts an erased file | Its known issue for far INT96 dates and `24:00:00` became a sentence in `audit.md`. Polars changes those values, so exit code 4 is right |
| Z10: a handover gives up after 25 s | **Not kept** with a paused peer, or after a kill of the workers; a known issue. The exit code is also 5 if the leader exited while the workers were paused or killed |
| O7, A10, P14, X7, X11, F1, F3, E15, U13 | **Not kept** in the cases of the README's known issues: a return without a store, mixed key types, a replaced notation, rare spellings of excluded keys, format 1, a crash of PyArrow, and a false exclusion on format 2 |

| New refusal | Can the refused use be correct? |
|---|---|
| `1.234` or `2,000` as a category in a comma-separated file, if the other mark gives another known category | Yes: the released manual reads `1.234` there as a fraction (L41) |
| A feature with many durations like `30:00:00`; the label `t` or `Y` beside the positive label `1` | Yes, as categories or distinct codes |
| Cells that may be a respelled or rounded excluded key, or that enter a range only by their spelling | Yes; [four cases](bugs/new-codes-refused-as-respelled-keys.md) are a known issue |
| A job's dates without an offset, on a column that `prepare` read as local midnights; a released date whose order is unknown | Yes, if the days of UTC or that order were meant |
| Numbers among the dates of a data frame | No: they became dates of 1970 |

## The blob store, the package hash and outside services

An independent review of the changes since d4ffc713. Those that the table omits are as strict or stricter.

| Test | Verdict |
|---|---|
| `test_the_dataset_only_repairs_a_notation_without_a_checksum` | **Weaker** for a run from before d4ffc713: a flipped byte gives another package hash, and no repair. Not restored, since the repair was a guess; `compatibility.md` has the limit |
| The rest of `test_resumed_sidecars.py` | As strict, and its cases of a lost coordinator now pass. A dataset without a sidecar is a **new refusal** |
| The xfail for an exclusion after the last step | **Weaker**: a warning, not a refusal. That bundle equals an honest one, so the old test could not pass |
| `test_damaged_revision_file_ends_the_term_and_blames_no_disk` | Rightly deleted: the leader holds no file. No test damages a part between its check and its transmission |
| The xfail for a leader that loses a save's reports | Stricter: real processes, and two terms |
| `test_blobs_of_a_replaced_revision_are_deleted_everywhere` changed `C8` to `C100` | It avoided a [bug](bugs/new-merged-ranges-refuse-an-edit.md), which is fixed and has its own test |

## Dataset format 4 and `rebuild`, since d4ffc713

The independent test of these parts compared each of their test functions with its released text, and looked for a successor of each test that was pinned to format 3.

| Test | Verdict |
|---|---|
| The tests of `rebuild` on formats 3 and 4; the resumed rebuild; the UUID beside texts | Stricter |
| One unmatched source instead of two; `columns ['note']`; copied lists of exclusions; renamed attributes | As strict |
| The pinned tests of a job's exclusions on numbers, dates and ranges | **Weaker**: format 4 had only text keys. **Restored** as `test_job_exclusions_of_each_key_type_rebuild` |
| `test_days_beside_local_midnights_rebuild` | As strict for format 3. Reader 5 refuses that input in `prepare` as ambiguous |
| `test_altered_fields.py` | As strict for format 4, whose counts and cell hashes are claims. It no longer alters a `notation.json` of format 3 |
| The fault tests with an object store | Unchanged, so they have format 2 and no parts. Parts had [one run by hand](bugs/new-commands-share-part-names.md) |

## Reader 5 and the task graph

An independent review of the diff from d4ffc713. The tests that the table omits are as strict or stricter.

| Test | Verdict |
|---|---|
| A short write of the row cache | It had no successor. **Restored** in `test_task_files.py` |
| `test_row_cache_saves_a_read_…`, `test_checkpoint_is_used_only_if_nothing_changed` | They no longer ran the frozen readers. **Restored** for format 3 |
| `test_interruptions_change_nothing` | Slightly **weaker**: format 3 lost period 2, and format 4 may resume in any pass with period 7. The files must still be equal |
| `test_undecided_categories.py` | **New refusals**: `2.000` for a known `2`, in a file with semicolons, tabs or bars that shows no mark. The cell has two readings, as a number there has |
| `test_week_without_a_weekday_is_its_first_day` | A **new refusal**: `2021-01` in an exclusion needs a week format of its own column |
| `test_scoring_training_files.py`, the expected failure for a released bundle | Rightly pinned to the released formats; its twin covers the current ones |

## Exit codes after SIGTERM, since d4ffc713

The independent test of a machine's lifecycle read the changes of that design to the tests, and the deleted tests of the shutdown's detection.

| Test | Verdict |
|---|---|
| Each shutdown that expected 0 or 5 | As strict or stricter: exactly 6, with the same audits of copies, backups and exports. Some also have a new or tighter time limit |
| Handovers without a leader, which now expect 6 | **Weaker** together: no real machine with data exited with 0 without a leader any more. **Restored** with a non-voter, in `test_machines_that_leave_before_the_first_peer_list_…` |
| `test_copies_of_later_saves_…` | **Weaker**: it no longer showed that a single receiver gets copies. **Restored** as `test_single_receiver_…` |
| Three remaining machines instead of two, or 6 with two | As strict about the data. The promise is **weaker**: an idle job cannot shrink to two machines with exit code 0, as the manual says |
| `test_crashed_peers_that_a_short_term_omits_are_awaited`, deleted | **Weaker** in liveness, and accepted: after the coordinator's clean exit, the machine keeps its disk with 6 |
| `test_worker_that_starts_after_the_end_…` and the signal during the interpreter's start, two former expected failures | **Weaker** than their unmet expectations, and accepted as limits. Both assert the exact outcome |
| The other deleted tests | They tested the inference of a shutdown or the second vote protocol, or have a successor |
| The mock of `srun`, unchanged | It forwarded SIGTERM, but Slurm's source sends SIGKILL. The mock and the manual are corrected |

## The machine record and the cluster record

The independent test of the cluster record, which wrote neither, compared the removed tests and assertions of those changes with their successors.

| Change | Verdict |
|---|---|
| Crashes during a switch; a damaged list of deletions; the tombstones in `test_next_job.py` | Stricter |
| `test_deleted_runs.py` | **Weaker**, although this review first called it stricter; [restored](#five-restored-tests) |
| The xfail for a spare save with room for two more saves was deleted | **Not fixed**: it became a [documented limit](spare-save-headroom.md#the-limit), which the status reports. Its successor has room for 2.99. |
| `test_disks_without_room_for_three_saves_…` was loosened twice, to room for 2.99 and 25% of exposed saves | **Weaker. Restored** to 10% on 4 and 7 machines, which measure 3 of 89 and 4 of 75. Twenty machines measure 8 of 44, and keep 25%. The larger room is needed: with 2.9, seven machines have no spare save, and with 2.6 none of the three clusters has. The manual's 4.6 saves are corrected. |
| `test_reads_during_a_shutdown_…`; exit code 6 in `test_machine_that_switches_after_sigterm_…` | As strict: exact expectations of documented changes |
| `test_copy_of_a_received_vote_counts_as_restored`, deleted with the second vote protocol | **Weaker**: it had no successor, and an adoption [ignored that marker](bugs/new-adoption-trusts-another-run.md). **Restored** in `test_run_adoption.py`. |
| The other tests of vote transfers | Their code is deleted. The model of two runs that replaces them has no `retire`, zones or disk faults. |

## The independent tests' own changes

A review that wrote none of them read the listed changes, and the other removed test lines from b1f3fdfd to 05f8209c. Those that the table omits are as strict or stricter.

| Test | Verdict |
|---|---|
| `test_three_voters_have_the_lists_of_keys_…`, replaced by `simulation/test_key_lists.py` | **Weaker** by design: a record waits for two copies, not three, and 20 random sets of holders became five histories. Stricter in checking two failure domains at each publication. Exactly three holders are still required afterwards |
| `test_wheel_runs_both_guides_…` | Stricter: two weeks, the package hash and two replays. The wheel now uses TLS only in `replay`; other tests run `train --credentials` from the checkout |
| `test_three_zones_through_every_fault_and_a_total_loss` | **Weaker** in liveness, by design: the loss of a zone with a restored store [needs `retire`](bugs/new-lost-zone-with-an-old-store.md). It requires the exact pause, and the old progress with an intact store. Seeds, timeouts and the check of the promises are unchanged |
| The cutoff in `test_blob_store.py` | As strict |
| `test_a_command_whose_parts_were_deleted_…[same]`, not listed | As strict: the command now succeeds, and its successor requires the committed parts and all rows |
| `test_converted_exclusion_is_accounted_for_or_refused`, not listed | Stricter for changed keys, which a bundle must refuse too. **Weaker** for absent keys: only a bundle must refuse them, and no longer the dataset. That is intended, since it refused ordinary deletions; `test_changes.py` has both outcomes |

## Typed keys and accounted exclusions

Of the 196 test functions of d4ffc713 about keys and exclusions, all remain by name, except three former expected failures that now require a refusal.
53 functions run only with reader 4. The independent test compared the names, and read those about date categories, float32 keys and released dates.

| Test | Verdict |
|---|---|
| The embedding row of `25/05/1980` | Weaker. **Restored** for reader 5 in `test_changes.py` |
| A released date in a later order | Weaker. **Restored** for a feature; an expected failure for other columns, whose order was not stored |
| A job's exact float32 digits | **Weaker**: an unmatched value is a warning if another value matches, where reader 4 refused it |
| A key beside a released exclusion | **Weaker**: it is excluded with a warning, as the compatibility page says |
| Integer seed 19 of `test_random_histories.py` | **Restored**, with reader 5 in its first week |

## Changes from 4c8f649f to 89401aa0

A review that wrote none of them compared the syntax tree of every test function. It ran only the stolen-time test and the preemptible model checks, and no mutations.

| Test | Change and reason | Verdict |
|---|---|---|
| `test_gray_failures.py` (stolen time), `test_correlated_faults.py`, `test_generation_changes.py` | Replicas are rebuilt in a later generation, and the stolen-time test depended on the window's phase | Accepted, wrongly: **weaker**, and [restored](#five-restored-tests) |
| `test_quarantine_policy.py` | Suspicion replaced the shorter timeout, so two cases expect the loss after T, not about T/2 | **Weaker** in time, by design; the same blame |
| `model_check/model.py`, only with preemptible machines | It omits the election of a leader that has missed a publication of a lower or equal epoch, since a leader reads the store under its lease. A first version omitted more | Accepted; a mutation test shows that the omission is needed |
| `test_handover_timeout.py` | Two xfails removed, the limit counts from SIGTERM, and exit code 5 became 6 | Stricter |
| `test_tight_disks.py`, `test_run_blobs.py` | Xfails removed; the first runs for a voter and a non-voter | Stricter |
| `test_killed_predict_leaves_no_file` | Its kill point, the final copy, is gone; it kills at the fsync and the link | Stricter: no xfail |
| `test_determinism.py`, `test_random_clusters.py`, `test_random_delays.py`, `test_replay_binding.py`, `test_windows_follow_any_slices_and_steps` | More versions, seeds, fractions and slices. The disk audit lists the pilot's tensors | Stricter |
| `test_a_late_task_uploads_nothing` | An ETag replaced the read-back, so only HEAD is allowed | Stricter |
| `test_credentials.py`, `test_export.py`, `test_object_store.py` | An identical repetition succeeds; other content or another signer is still refused | Accepted |
| `test_recomputed_steps.py` | A decorator on the same functions replaces its imports | The same options and cases |
| `test_shard_caches.py`, `test_mounted_output.py`, the bit-flip injector, and seven tests of changed interfaces | The error is injected at the new write path; new signatures | The same assertions and limits |
| The tests of `best/`; `test_scan_and_file_hash_share_one_download` | Removed with their subject | Successors exist; the review read only their names |

Their authors listed three more, which no review has read. `test_version_3_equals_the_reference` lost one monotonic case to `test_the_signs_of_several_targets_equal_the_reference`. `test_log_that_is_damaged_in_transit_is_read_again` damages
each of four downloads in turn, because two equal ones count as the object. `test_table_format_is_refused_from_any_path` expects another message at a table's root.

## Five restored tests

A last review compared them with d4ffc713. The author of the restorations wrote this section.

| Test | Had lost | Now |
|---|---|---|
| `test_deleted_runs.py` | The case of a lost store and another job's tombstone, the second loss of the store, and `run_id not in run_ids` | All three, for 3, 4 and 5 machines. The last needed a fix: `retire --accept-unknown-saves` had kept the id at an older step, and now [renews it](choosing-the-head.md#retired-voters-that-return). An old store is still refused first, and a copy without a tombstone still waits for `retire` |
| Stolen time | Late messages, late joiners, and any phase of the window | A second test has all three on 15 seeds, with the exact evicted set and one change. The first keeps 1.7 s |
| The loss of one of three zones | A publication by the generation with all replicas | That generation must begin within 3 s of the first, and publish within the same 2 s |
| `test_handover.py` | The expiry of `MIN_RESTART_WAIT_S` | Only an ended job uses it now. A machine that returns after 28 s gets the handover, and otherwise the leaving ones are dismissed 30 to 31 s after the crash |
| `test_generation_changes.py` | One more generation was allowed | It stays, since replicas are rebuilt after T. Each change must have its expected reason |

The released stolen-time test passed by its phase. On its seed both versions evict at the same simulated time, 2.65 s, but the fault now begins 0.04 s earlier, so 1.68 s became 1.72 s against a limit of 1.7 s.
On 30 seeds without a join, both take up to 1.83 s, hence the new limit of three windows and a tick. After a join they take up to 2.06 s and 2.13 s from its end, because its duration raises the tolerance by up to a window.
From the start of the fault that is up to 3.83 s and 4.14 s: a joiner enters later than at d4ffc713.

With the new `run_id` after a retirement, six tests that required one id now expect a new one at exactly that point, and still no lower step: in `test_retirement.py`, `test_unattended_job.py`, `test_run_adoption.py`,
and through `retire_all_voters` the three fault tests that retire every voter. The xfail of the retired voters became an ordinary test that checks the steps of each `run_id`, not of the URL.

## The restored tests and the new `run_id`

The [independent check of the promises](promise-check.md), which wrote none of these changes, compared them with d4ffc713 and with the tests from before them. The new forms passed: 203 simulated cases and 6 with real processes.
So did the earlier forms of the five changed simulator files that it ran, on the new code. It also planted four faults in the renewal of the id, and the tests found each:
no renewal (17 cases fail), a renewal after every retirement (5), none after accepted unknown saves (2), and one of five voters as a witness (4).

| Test | Verdict |
|---|---|
| `test_retirement.py`, `test_unattended_job.py`, `test_run_adoption.py` | As strict: exact expectations of a documented change, with the same steps and ledgers. Each requires exactly one new id |
| `validate.py`, and the three fault tests with `retire_all_voters` | As strict about steps, hashes and disks, whose checks still span the retirement. Slightly **weaker** about the id: it may change there, but need not. The three tests above and the simulator require the change |
| `test_head_evidence.py`: 16 cases replace the xfail | **Weaker** than the xfail's unmet expectation, and accepted as a limit. That test still fails on the new code: one URL shows an older step, now under another id. The new cases are stricter than before for each id, and no longer check the publications of the returned voters against the later ones |
| `test_deleted_runs.py` | As strict as at d4ffc713 about ids and steps, with all its cases. **Weaker** in liveness, by design: two of them now need an operator first, and assert that exact refusal |
| Stolen time | Stricter about which machines are evicted, and in its 15 seeds. **Weaker** in time: 1.7 s holds only at a chosen phase of the window, and otherwise 1.85 s. After a join the 2.45 s count from its end, so the join's own delay has no limit here. Accepted, since d4ffc713 has the same dependence on the phase |
| The loss of one of three zones | As strict: both generations must publish within 2 s. The one with all replicas may begin 3 s later, as the manual says |
| `test_handover.py`, `test_generation_changes.py` | Stricter: only assertions and cases were added |
| `planted_bugs.py`, `test_leader_memory.py`, `simulation/worker.py`, not listed | As strict: they follow moved code and a new message |

## The last changes, from 20c8de82 to 8a606133

A review that wrote none of them read the changes to the fault tests, the simulator and their support that the sections above omit or only name. **None is weaker.** The model check did not change.

| Change | Verdict |
|---|---|
| `min-workers-ignored` patches three modules | As strict: they have exactly the five calls that `recovery.py` had before its split. The test still finds that one broken promise |
| The simulated worker paces and cancels copies | As strict: a cancelled request stores nothing and is answered, whereas a real worker keeps what it had copied. The model is optimistic in three cases: pacing replaces a slow disk's delay, the end of pacing ends that delay too, and a second request replaces a pending one. With counters, none occurred in the tests with slow copies or in `test_paced_copies.py` |
| `test_slow_copies_shorten_the_interval`, unchanged | It now has two cancelled copies, and fails narrowly if the simulated worker ignores them (12.015 s, against a limit of 12 s). The real worker obeys them. Its median is 11.04 s, and was 11.36 s. It limits only the median: the highest peak is 19.8 s, and was 21.1 s |
| The helpers of `test_preemptible.py`; `rings.py`; `snapshots.py` | As strict: moved unchanged, a new callback, and a summary that counts its delete file |
| `held-joins`; the tests of contention, paced copies, recurring crashes and a new leader's readers | Only additions. The planted change replaces the rule for holding a join, so its two tests check the effects of a hold; the simulator checks the rule |
