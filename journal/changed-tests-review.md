# Changed tests and promises since e7e2432

These are the verdicts of an independent review, by a model that wrote none of the reviewed changes.

## Shifted histories

The simulator dropped the peer lists, because delivering them shifted its seeded histories and tests failed. It delivers them now.

| Failure | Cause | Change |
|---|---|---|
| The loss of all holders paused 7 machines | [Product](bug-new-late-voter-loses-its-vote.md) | Test unchanged |
| No read quorum after the loss of a zone | [Product](bug-new-slow-voters-unbalance-zones.md) | Test unchanged |
| A renamed machine was refused | [Product](bug-new-renamed-machine-refused-as-copy.md) | Test unchanged |
| "The head went back" in `test_store_that_is_older_than_a_voter_…` | Test: store and disks all had the publication (1, 3), so the store was not older. An old store beside an old disk of three voters is outside the model. | It waits until the store is older |
| `test_stop_below_min_workers_…` saved step 24, not 23 | Test: one worker had finished 24, and the others had it pending | It requires the highest step in memory |
| `test_many_joiners_are_not_postponed` | Test: 3 of 21 joiners were late, and their own join was postponed as documented | The old assertion runs without late messages; the old timing requires all that were usable at the preparation |
| `test_leader_goes_on_after_the_loss_of_one_of_two_zones` | Test: it counted voters between a slow one's exclusion and its successor's entry | One case waits for 7 and 7; the other keeps the timing and requires equal counts |
| Seed 2526 never finished | Simulator: one of two voters was destroyed before the first publication. `retire` then asks for `--accept-unknown-saves`, as documented. | The operator passes it, only if nothing was ever published |
| `notices`, seed 56, at 3496a9b | Simulator: the lease check stores the leader's own epoch again; all three epochs were 2 | Its assertion already allows exactly that |

The review itself wrote the changes in the fourth to eighth row, so a second review checked them. It found the sixth and the eighth slightly weaker.
The late joiners must now join too, the seventh has a lower bound, and the operator passes the flag only after a refusal.
Seeds 10,000 to 10,029 passed in each of 20 scenarios, of which four were new combinations.

## Tests changed in this round

| Test | Verdict |
|---|---|
| Fault tests and their reference use `--recompute-fraction 0` | As strict: it was their value before. 15 of the tests also run with the new default; those of `test_failpoints.py` do not. |
| One-time planted faults count across restarts | As strict: their tests have one worker a machine, and the same assertions. |
| Handover and backup audits, the model check, the simulator's disks | Stricter: only checks were added. |
| Simulator: a leader may store its own epoch again | As strict for every new epoch. |
| Simulator: a ring below `min_workers` may save | **Restored** in part: the ring now asserts `min_workers` at each step. Saving after `stop` is intended. |
| Simulator: recomputing from step 0 despite an origin | Allowed only in the new scenario with edits. |
| `test_leaving_machines_wait_for_a_crashed_one_…`, `test_spare_saves_of_a_large_state_…`, `test_a_lost_archive_…`, `test_altered_shards_…`, the unfinished batch job, the copy of a file | Stricter: each asserted a bug, and now asserts its absence. |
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
| `test_raw_columns` | As strict: the declarations only avoid the refusal of undeclared codes. Every level is still compared. |
| `test_integrity.py` | `--recompute-fraction 1` is now the default. |
| `test_an_abort_at_every_frame_is_recovered` | The version that failed chose frames by their order; the present one by their keys. It passed on one core. |
| The bit-flip campaigns | See [bit-flip-campaign.md](bit-flip-campaign.md). |

## The last changes, and the restorations

A third review, which wrote none of these changes, compared each with the test that it replaced.

| Change | Verdict |
|---|---|
| `test_worker_fails_at_each_phase_of_a_save[111111]` | As strict: the machine, the six failpoints and the waits are those from before 49dc8bd. It is a `scale` case, so CI runs only the one with three machines. |
| The capped link, with its disk | As strict: the old ending, after a stricter assertion on the durations. It is a `scale` case too. |
| 6fee69c, `count >= 6` | Stricter: an added assertion. The other case still requires 7 and 7 voters. |
| 6fee69c, the late joiners | As strict without late messages: all 20 within 4 s. With them, the few late ones get 30 s, as a join of their own. |
| d76b007, the simulated operator | Stricter: it passes the flag only if nothing was ever published and the leader would refuse. After a publication, a wrong refusal still fails the history. |
| `is_table=False` in `bit_flips.py` | As strict: callers without the argument flip writable memory, as at e7e2432. |
| The start order in `test_follower_takes_over_with_the_values_of_an_edit` | Weaker: the follower no longer ran while the edit was published, which was the bug's trigger. **Restored** as a second case. Its leader has a long failure timeout, so that it does not resign while its machines start. The review wrote this case itself; its assertions are unchanged. |

## Promises that became weaker

| Promise | Now | Assessment |
|---|---|---|
| Z10: exit within max(25 s, 4T) | That long without progress; then exit code 5 | The cost of not losing data |
| Z11: an idle job keeps its voters | Not if most leave at once, or a machine has joined since the last save | A trade for Z9; it is a change of the promise |
| Z5: at most a minute is recomputed | If the disks have room, and the copies take under 15 s | Only the document changed for slow networks |
| U1, P2: output is complete or absent, and has one writer | Not in an object store; a bundle also not in a mount point or under a read-only parent | No reader accepts the remains |
| U4: the chain hash covers the excluded ranges | Only those of steps in the ledger | Only the document changed |
| P1: any split into files gives one hash | Except for similar spellings of an excluded key | Only the document changed |
| P15: 1.5 to 2.2 GB | Up to 3 GiB | Corrected to the measurement |
| F4: reader versions repeat old datasets | Except the inputs that the changelog lists | Only the document changed |
| Archives are never deleted | They go with their exported run | Already so in `operations.md` |
| `rebuild` uses the indices that excluded values selected | It tries 32 pairings of files, then exits with 2 | A new limit |
| The job keeps its exit code if the last backup fails | It exits with 5 | Stricter, but a change for scripts |
