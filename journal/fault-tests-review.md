# Changed fault tests since 20c8de82

These are the verdicts of an independent review, by a model that wrote none of the reviewed changes. It read every changed or deleted line of the fault tests, the simulator and the model check up to eea8162b.
A [second model review](#data-tests-and-the-last-changes) read the tests of ingest, audit and scoring. Neither read those of the object store, except those named here. "The earlier form" is the earlier test on today's code.

## Tests that were weaker than at d4ffc713

| Test | Verdict |
|---|---|
| `test_a_cluster_reassigns_intervals_and_signs_its_result` | As strict. It waits for a snapshot before the pause, which the product never promised within 30 steps. No assertion changed. |
| `test_new_run_begins_if_the_last_step_cannot_be_recomputed` | **Restored**, with the second store loss and the check of the id. The other six cases require a refusal or `retire`, which is the safe default. |
| `test_loss_of_one_of_three_zones_recomputes_no_saved_step` | It still allowed the later generation 3 s. **Restored by this review** to 2 s; the earlier form passes 36 of 36 cases on three seeds. |
| `test_machines_with_stolen_time_are_evicted_together_or_not_at_all` | The old 1.7 s depended on the seed. A second test has late messages and joiners, with 1.85 s, or 2.45 s from the end of a join. The join's own duration has no limit there. |
| `test_three_zones_through_every_fault_and_a_total_loss` | A safe default: an old store cannot vouch for a lost zone. It requires the pause, and progress with an intact store. |
| `test_loss_of_all_holders_recomputes_one_interval[7-2]` | **Still weaker.** The earlier form recomputes from step 0. Its successor has room for two saves too, but with 8 machines and 3 replicas, and lifts the disk limit before the recovery. Small disks are a known issue with an expected failure. |
| `test_disks_without_room_for_three_saves_have_a_spare_save`, `test_loss_of_all_holders_with_low_free_space_recomputes_one_interval` | The strict forms are 10% on 20 machines, and a disk limit that stays during the recomputation. Both failed before 0788f845: 8 of 47 saves were exposed, and disks with room for 7.5 saves overfilled. **Restored**, since both pass now, the second on four seeds and three disk sizes. |
| Model check, `preemptible*` | The old expectation was wrong: a leader reads the store under its lease. The filter still assumes an intact store. |
| Model check, the five `transfer` configurations | Deleted with their code. **Still weaker:** `cluster_model.py` has no zones, restored disks or `retire`. `store_model.py` has `retire`, for one run. |
| `world_with_joiner` | **Restored.** The file of d4ffc713 passes unchanged, and today's also checks each reason. |
| `test_suspect_is_lost_after_the_failure_timeout_and_blamed_if_that_repeats` | Suspicion replaced the shorter timeout, and ends the generation sooner. The blame is checked as before. |
| `test_damaged_revision_file_ends_the_term_and_blames_no_disk` | Replaced by `test_damaged_blob_of_the_leader_is_not_sent_and_blames_no_disk`. Both cases fail if `_send_part` sends the file unchecked. |
| `test_shutdown_exits_with_6_and_waits_only_while_the_job_runs`, `test_unexported_run_outlives_all_its_machines_during_the_next_job`, `test_released_machine_does_not_connect_again` | A safe default: exit code 6 keeps the disk. The shrink to two machines has an expected failure. |

## Tests that changed since 20c8de82

| Test | Verdict |
|---|---|
| `World.check_publication` | **Weaker by design:** a withheld record may have a lower step. Every read is still checked. With the earlier form, only new tests of withheld steps failed, of those in `test_skipped_voters.py`, `test_head_evidence.py`, `test_deleted_runs.py` and the short ones of `test_control_protocol.py`. |
| `test_all_voters_are_lost_during_training_and_the_store_is_not[empty-disks]`, `test_no_new_run_begins_while_the_machine_with_the_run_restarts` | **Weaker in liveness, by design:** both now need `retire`. The old expectations were bugs [7.1](bugs/7.1-new-disks-count-as-voters.md) and [7.10](bugs/7.10-new-run-while-copies-are-down.md). Each asserts the wait first. |
| `run_history` in `test_unattended_faults.py` (new since 20c8de82) | Likewise, only with separate stores and no backup. |
| `test_a_silent_store_fails_a_stop_within_two_minutes` | The same limit. The run begins without the backup, since a first start now waits for it. |
| `test_simulator_catches_unconfirmed_reads` | As strict: it removes both guards. Without the quorum alone, `test_paused_leader_counts_no_new_disk_as_a_voter` fails. |
| `test_paused_leader_counts_no_new_disk_as_a_voter` (new since 20c8de82) | **Slightly weaker:** it no longer pauses during a proposal. The earlier form fails because that record reaches the leader's private store late. With only that record exempt, every read passes. |
| `test_retirement_that_was_given_up_does_not_count_in_the_next_term` (new) | As strict: one more cut link keeps the leader from learning of the other. |
| `test_run_that_waits_for_workers_does_not_begin_beside_a_later_one`, `test_waiting_coordinator_begins_no_run_beside_a_later_bundle` (new) | **Slightly weaker:** exit code 0 or 1. They still require that no step is saved, or no leader elected. |
| `test_switches.py` | Stricter: the three tests of the wait for a return went with [that wait](bugs/KB43-lost-replicas-wait.md), and the rebuild must end within 0.8T. |
| `test_machine_that_freezes_after_each_admission_stays_out_under_the_next_leader` | As strict: one more generation, for that rebuild. |
| `test_status_names_the_disks_once_an_archive_takes_the_room_of_the_spare_save`, `test_spare_saves_make_room_for_the_archives` | As strict: smaller disks, with the same assertions. |
| `test_an_abort_at_every_frame_is_recovered` | The old expectation was wrong. Only an unaffected worker may finish, with the right digest. |
| `test_an_incomplete_backup_gives_way_to_the_previous_one`, `test_a_late_writer_does_not_replace_a_newer_backup`, `write_delayed_manifest` | As strict: they damage both manifests. With one damaged, the newer step remains. |
| `test_a_stop_repeats_a_comparison_that_has_failed`, `test_the_lowest_mismatch_and_the_matching_prefix_are_reported`, `test_step_that_is_deleted_during_a_listing_is_left_out`, `adopt_without_readers`, `ignore_min_workers`, mocks and moved helpers | As strict: they follow formats, exit codes and moved code. |
| The simulated coordinator, ring and worker | As strict: they follow the protocol. A lease check writes nothing, so each stored epoch must rise again. |
| The five expected failures of `test_skipped_voters.py` | They moved to `test_other_stores.py`. Two remain expected failures without a backup. |

A later change moved the first archive of `test_slow_disk_delays_neither_records_nor_saves_but_archives` from step 25 to 50. A reviewer who did not write it accepted it: the assertions are the same,
and with the earlier interval 16 seeds gave equal steps before and after the change that made it fail. The earlier form already failed on 4 of 40 seeds.

## Tests that replace reproduction scripts

Each passes on today's code.

| Script | Its set-up | Test | Without the fix |
|---|---|---|---|
| 9.11, `--fsync-error` | Waits for a `backup_step` that is rightly never reported. The other variant passes. | `test_a_backup_step_is_reported_only_after_a_successful_sync` | Both cases fail without `sync_files`. |
| 10.9, both variants | Damages only deltalake's listings, and none is left. Both pass when they damage our client's listing. | `test_damaged_listing_of_a_delta_log_gives_no_earlier_version` | `flipped_bit` fails with one listing. `gateway_page` still passes with that change, so it does not test the second listing. |
| 13.7 | Applies the old probes itself; not run. | `test_the_liveness_probe_begins_only_after_the_first_healthy_answer` | Fails with the old template. It checks the rendered chart, and no kubelet. |
| `checker_flip_fails_job` | | `test_damaged_row_checker_fails_only_one_check` | 19 checks fail without the restart. |
| `preprocessing_ignores_checksums` | | `test_preprocessing_refuses_an_incomplete_or_altered_bundle` | `missing` and `altered` fail if the lineage is read without its checksum. |

## Data tests, and the last changes

A second model review, again of no changes of its own, read the changed and deleted lines of `tests/audit`, `compat`, `ingest`, `replay` and `scoring` from 20c8de82 to dce6bdc7, and those of all tests from f1555198 to dce6bdc7.

| Test | Verdict |
|---|---|
| `test_changed_week_is_refused[mask that counts from 1]` | **Weaker, with the product.** 20c8de82 refused its earlier input, one erased record in a new series of 49. That week is now [accepted with a warning](bugs/masked-erasures-pass-as-a-series.md), so that ordinary new series pass. That was undone: the input is refused again. |
| `test_neither_an_ellipsis_nor_a_declared_value_is_an_erasure` | It gained an exclusion on the label, and so lost the label without one. No test of its file failed if punctuation in any label counted as blank. **Restored** as `test_punctuation_in_a_label_without_an_exclusion_is_no_erasure`, which does. With an exclusion on the label, a negative class like `+` counts as blank, as the manual says. |
| `test_values_select_what_they_do_in_the_whole_column` | As strict: one more text key keeps the column text. Reader 6 refuses the earlier input, a key of mostly dates, as the changelog says. Reader 5 did so in another order of rows. |
| `test_job_on_a_released_dataset_compares_exactly` | A deleted expected failure. `test_inexact_jobs.py` requires a refusal of both its inputs. `test_a_job_value_is_checked_as_the_job_compared_it` disables that refusal to build an earlier release's bundle, with the same assertions. |
| `test_a_standby_exports_if_the_leader_and_a_machine_die_during_the_export` | As strict: the same kills and assertions. The job needs the third machine, which starts after the standby. The earlier order assumed that a leader without machines keeps its term, but it resigns by design. |
| `test_store_to_store_with_a_killed_worker_and_client` | As strict: the interrupt still comes between the copies and the marker's deletion. |
| The tests of a differing replay in `report`, `test_released_dataset_has_a_valid_training_window`, `test_task_file_with_a_flipped_bit_is_not_used`, and the former expected failures | Stricter. |
| Other changes | Added cases, moved helpers and renamed code. |

## Tests of fixes, with the fix disabled

That review disabled 16 fixes in a copy of the source, one rule at a time, and ran tests that their entries name. It did not try the other entries.

| Fix | Disabled | Result |
|---|---|---|
| [Stale read](bugs/new-stale-read-begins-second-run.md) | Both waits for the backup; only the wait before step 0 | Fails; **passed**. The added `test_step_zero_waits_for_a_backup_that_fails_after_the_election` fails for the second |
| [Only stable copy](bugs/only-stable-copy-deleted.md) | The deletion's check | Three cases of the file's second test fail. Its first test passes |
| [Promised voters](bugs/new-promised-voters-end-withholding.md) | Each of the two counts | One case fails for each |
| [Term without a witness](bugs/new-term-without-witness.md) | The missing witness; the announcement | Each fails |
| [Finish without proof](bugs/new-finish-without-proof.md) | `may_finish`; the check of the backup at each read | Each fails |
| [Unused evidence](bugs/KB1-KB4-unused-evidence.md) | The wait for reconnections; the memory of publications | Each fails |
| [Order of runs](bugs/new-order-of-runs-in-a-backup.md), [gaps between stores](bugs/new-gaps-between-stores.md) | The replaced runs; the unpublished first record; a resume by 0.2.0 | Each fails |
| [Refused claim](bugs/new-refused-claim-skips-voter-record.md), [restored store](bugs/new-restored-store-of-earlier-release.md), [repeated `retire`](bugs/new-repeated-retire.md), [relayed stop](bugs/KB46-stop-and-second-store.md) | One rule of each | Each fails |
| [Inexact jobs](bugs/KB17-jobs-on-old-datasets-select-other-records.md), [restated week](bugs/new-restated-week-keeps-erased-category.md), [expired rollback](bugs/expired-rollback-passes-as-mirror.md) | The refusal; the comparison with the earlier sample; the limit of an append's lag | Each fails |
| [Lifted month](bugs/new-lifted-month-ends-most-excluded-days.md) | The whole fix | Fails, by a drift error before its assertion |

## Tests that changed since dce6bdc7

A third model review, of no changes of its own, read every changed or deleted line of `tests` from dce6bdc7 to 6858c693. It ran the earlier form of ten files on today's code.

| Test | Verdict |
|---|---|
| `prepare_weeks` in `test_deleted_borrowers.py` | Its parent became a bundle, so four tests lost the dataset. Only one case of the earlier form fails, because it now erases the key. **Restored:** the others run with both parents. |
| `test_flipped_constant_of_the_launcher_publishes_no_wrong_hash` | A flip after the start no longer reached every process that forks workers. **Restored** with a case for a fork server. The earlier `at-import` flips in all interpreters, and is still an expected failure, as `in-the-installed-file`. |
| `test_killed_command_leaves_no_part` | A deleted expected failure. **Weaker, with the product:** its successor requires that no key is readable. The parts stay, and those of records are [not encrypted](bugs/kb37-killed-prepare-leaves-parts.md). |
| Two cases of `test_ordinary_week_is_accepted`, three of `test_series_is_refused_if_it_may_be_the_masked_erasures` | **Weaker in acceptance, by design:** a series beside earlier keys needs [one restatement](bugs/masked-erasures-pass-as-a-series.md), which a new test checks. The input that the second review found accepted is refused again. |
| `test_finished_job_keeps_three_voters_for_an_adopted_run[True-False-6]` | The old expectation was [the bug](bugs/KB47-leaves-exit-with-6.md). A test on real processes resumes and exports that run with each pair of the three machines. |
| `test_step_does_not_move_back_after_a_term_without_the_witness[None-former-backup]` | **Weaker in liveness, by design:** that leader now withholds. New tests require that it finishes, and that `retire` ends the wait. |
| `test_a_ring_replay_is_repeated_after_its_machines_have_exited`, `test_a_repeated_ring_replay_reports_no_results_of_other_validation_rows` | Stricter: a directory that took no part is refused, and other rows give exit code 5 instead of a wait. |
| `test_each_forged_field_fails_the_audit_or_is_listed` | It allows more fields, but its earlier decimal marks failed to decode, and so tested nothing. The earlier form passes with the earlier manual. |
| `test_a_flipped_flag_does_not_stop_the_job`, `test_run_counts_as_exported_after_a_kill_right_after_its_bundle`, `test_silent_coordinator_does_not_delay_a_worker_past_a_new_leaders_wait` | Former expected failures, with more cases. The earlier forms of the first two pass. The third moved to a virtual clock, with the same limit. |
| The counts of processes in `test_python_api.py` and `test_train_command.py` | As strict: they include the fork servers, and none may outlive the command. |
| Other changes | Added cases, stricter assertions, and mocks that follow the code. |

## The remaining ranges

A fourth model review, of no changes of its own, read the changed and deleted lines of `tests` from eea8162b to f1555198 and from 6858c693 to 2b9e8bd2. From 20c8de82 on, it also read those of
`tests/object_store`, `engines`, `deploy`, `datasets`, `fuzz`, `cli`, `step` and `storage`, and the settings of pytest. It found no loosened limit, workload, seed or assertion.

| Test | Verdict |
|---|---|
| `tests/object_store` | As strict: moved fixtures, a mock that follows the listing, and added cases. `test_pages_of_a_lost_machine_come_from_the_store_after_one_search` is stricter: no cached location spares the second search. |
| `test_copies_wait_for_a_lost_machine_unless_many_shards_are_uncached` | The old expectation was the delay of second copies, which is gone. Its last assertion moved to `test_a_second_owner_also_waits_for_a_lost_machine`. |
| The simulator's `reconnection_wait_s` | As strict: it keeps the earlier min(1.25 s, T/4), which leaves workers less time to reveal a later step. The product now always waits 1.25 s, so with T below 5 s the simulator's durations omit the difference. |
| `test_machine_that_switches_after_sigterm_hands_over`, `test_leave_shrinks_a_stopped_job_to_two_machines` | As strict: exit code 6 is still required of an unfinished run. A finished one must now give 0, and resume. |
| `test_flipped_index_tables.py` | Stricter: seven faults and three steps instead of an expected failure, and workers may no longer accept different hashes. |
| `bit_flips.py` | As strict: its two new outcomes fail `test_flipped_bits_are_harmless_or_repaired`, as a stall does. |
| `test_known_stall_issues.py`, `test_abnormal_ends.py`, `test_starved_processes.py`, `test_slow_write_of_the_ledger_keeps_the_term` | Former expected failures, with the same bodies. |
| `test_full_voters.py`, `test_other_coordinators.py`, `test_overlapping_leaves.py`, `test_fuzz_ring.py`, `test_dask_engine.py`, `test_chart.py`, the simulated coordinator and worker | Added cases, stricter comparisons, and mocks that follow the code. |

It then tried to restore the entries above that are marked as weaker.

| Test | Result |
|---|---|
| `test_paused_leader_counts_no_new_disk_as_a_voter` | **Restored:** two more cases pause the leader during a proposal. Only that record is exempt from `check_publication`, and both fail without the exemption. |
| `test_loss_of_all_holders_recomputes_one_interval[7-2]` | **Not restored.** It recomputes from step 0 on three of three seeds, and was an expected failure at d4ffc713 too. Its successor cannot keep the disk limit: after the loss of three of eight machines, the recomputation overfilled a disk with room for four to seven saves, and none with room for eight (one seed). |
| The two tests that allow exit code 0 or 1 | **Not restored.** Their earlier form failed in six of six runs. A waiting coordinator now checks the bundle itself and exits with 0, as the manual says. |
| The model check | `cluster_fault_model.py` now has zones, restored disks and `retire` for two runs, with an election as one transition. |
| The entries that are weaker by design, or with the product | Not run. Their earlier forms assert a behaviour that a fix has removed; [weaker-promises](weaker-promises.md) and the README's known issues list the costs. |

## From 2b9e8bd2 to 23e6c46d

A fifth model review, of no changes of its own, read every changed line of `tests`. It restored one timing. One test follows a stricter refusal, and nothing else was loosened.

| Test | Verdict |
|---|---|
| `test_stop_binds_a_running_coordinator_after_every_voters_clock_has_jumped` | **Restored.** The former expected failure had gained 2T before the cut, in which the leader reads the process ids. It passes without them, so they are gone. |
| `test_released_key_does_not_exclude_a_joined_key_that_is_no_variant` | **Changed with the product.** After a dataset of reader 3, a new `12345` beside an excluded `12/345` was included, and is now refused. 2b9e8bd2 already refused it after its own datasets, and an export that drops the separator has the same bytes. The earlier assertion stays with `--allow-unmatched`, and for a parent that had the key. |
| `test_prediction_writers.py` | As strict. A commit has two more copies, so the ranges of fault positions and the count of refused states grew by two. The test of the copy limit lets only the placeholder's copy pass. |
| The fixture `keys` of `test_repeated_tasks.py` | As strict: as many keys, without one that is also a count in `lineage.json`. |
| `test_one_commit_may_split_and_merge_files`, `test_a_second_commit_may_append_the_rest_of_a_rewritten_file`, `test_finished_job_shrinks_to_two_machines_after_the_replay_of_a_stopped_run` | Former expected failures, with more cases and assertions. The second now also vacuums, and has other appended files around the rest. |
| `test_partition_that_a_released_bundle_excludes_by_value_is_scored_alone` | As strict, with four more cases. It lists the files, so that the excluded one stays in the middle. |
| `test_paused_leader_counts_no_new_disk_as_a_voter` | Its earlier cases are unchanged. The new ones exempt one record from `check_publication`, as described above. |
| The simulated worker and coordinator, `s3_server.py`, `history_store.py`, `disk_capacity.py` | As strict: reserved space is off by default, and the rest adds options or moves code. The simulator has its own model of reading process ids, so only `test_stop_lists_the_process_of_the_other_coordinator` runs those requests. |
| Other changes | Added cases and stricter assertions. |

It also disabled the fixes of 4ddebe5c and c9fb9f92, whose tests had not all been seen to fail by an assertion.

| Disabled | Fails |
|---|---|
| The wait for the records beside `--output` | `test_term_of_a_restored_store_starts_after_the_output_records_apply[None]`. Its other case fails once the stored record is also left out of the evidence |
| Writing the last change of voters only to the backup | `test_change_of_voters_after_the_last_step_is_recorded_only_in_the_backup` |
| The process ids in a stop | The clock test above (step 178 instead of 60), `test_restart_of_a_coordinator_that_a_stop_lists_resumes` and `test_stop_lists_the_process_of_the_other_coordinator` |
| The outage on a machine that has trained | `test_training_survives_crashes_while_its_dataset_is_unmounted[True]`: the job fails, and the last wait times out (shortened to 30 s for this check) |

## The set-up of the adoption test with a restored disk (1f614406)

A separate model review found that the old `test_restored_disk_of_one_of_two_voters_prevents_an_adoption` was wrong, not the product: a restored disk's stop mark from step 5 released a machine of the resumed, unended run to the next job, which is the bug that d7e35763 fixed. The new set-up keeps the assertion and is as strict: it passed three of three concurrent runs, and failed all three at that assertion when `_restrict_report` ignored the inactive run's restore marker. Reading found no race, because each added wait is for a process exit or for a state that lasts until the test acts.
