# Reproduction scripts whose set-up no longer fits

| Script | Why | Test with the same trigger |
|---|---|---|
| `lifecycle/altered_lineage_drops_exclusion`, `hardware/damaged_lineage_drops_exclusion` | `HASH.lineage` is no longer written, and format 4 has a `table_hash` instead of digests. Adapted to the lineage's blob, both variants of each pass | `test_value_without_records_survives_an_edit_and_a_damaged_lineage`, `test_backup_survives_one_damaged_copy_of_each_file_outside_the_dataset_hash` |
| `lifecycle/preprocessing_ignores_checksums` | The lineage has no digests of `prepare`. With an altered `table_hash`, it passes | `test_preprocessing_refuses_an_incomplete_or_altered_bundle`, `test_lost_or_altered_table_is_refused` |
| `commit/refused_edit_blocks_next_job` | It waits for `history.done`, which the machine record replaced. With a fixed wait, it passes | `test_refused_edit_leaves_a_stopped_run_ended` |
| `inputs/fuzz_prepare` | It passes `--workers` in addition to that of its harness, and a repeated option is now refused. With one `--workers`, seed 0 passes | `test_task_graph.py`, `test_one_cell_anywhere_decides_for_all_files_and_splits` |
| `faults/late_worker_never_exits` | It allows 60 s. The [deadline](machine-lifecycle.md#limits) is 15 minutes, because the same history precedes a coordinator's restart | `test_worker_that_starts_after_the_end_exits_at_its_deadline`, with a shortened deadline. It requires exit code 1, not 0 |
| `commit/follower_never_exits` | It waits for `history.done` too. Waiting for `ended_epoch` in the machine record, it passes | `test_follower_exits_although_the_leader_dies_at_the_end` |
| `hardware/damaged_best_record_blocks_commands` | `best/best.json` is no longer written: validations are in the coordinator's `events.jsonl`. With that file truncated, it passes | `test_a_lost_event_log_blocks_only_the_best_step_until_the_next_validation` |
| `hardware/checker_flip_fails_job` | It exits 0 without a failed check, so that pass proves nothing. It flips the first of three copies of the sigmoid table, which no longer affects this job. With the third copy, one check fails, one machine is blamed and the job continues, as on d4ffc713 | `test_damaged_row_checker_fails_only_one_check` |
| `review/hung_output_mount_blocks_exit` | It hangs `--output` before it starts the workers, and expects an export. The job pauses, as the manual says: see below. With the mount after the first saved step, as the script's own description has it, it passes with exit code 5 and three failed exports | `test_a_mount_that_hangs_at_the_end_gives_exit_code_5` |

**The script for 13.5 is at fault, and it is no race.** A leader reads `--output` again once it has two machines, which this script starts only after its mount. The first guess, that the port opened before the term's first read, was wrong: waiting for that read changed nothing.
The leader cannot omit the later read. In one history the hung directory is empty. In the other, a coordinator with another store has finished the job and written its bundle there while this one waited for machines. Both look alike until the mount answers, and in the second a new run would publish step 0 after the last step.

## All cluster scripts on 89653274

The new step, patched steps, preemptible workers, the new page path and the repair delay came after the last full run. So an independent check repeated the scripts for the open cluster bugs of d4ffc713,
and those for handovers, backups, edits and faulty hardware: 129 scripts, 148 cases with their variants. Each ran once, about eight at a time, the first half beside the full test suite at a load of 50 to over 100 on 32 cores.
One pass of a script that depends on timing proves little. `listen_backlog_is_128` ran on conda-forge's Python 3.15.1. **No regression was found.**

| First result | Cases | Which | Verdict |
|---|---|---|---|
| Exit code 0 | 136 | | `checker_flip_fails_job` needed the adaptation above. The other triggers were not audited one by one |
| Exit code 1 | 3 | `churn/saved_step_moves_back` with `--variant snapshot` and `--variant empty`, `hardware/step_moves_back_after_retire --new-run` | The two [limits without a witness](../docs/internals/fault-model.md#limits-without-a-witness). Each repeats, and passes with `--control` |
| Exit code 1 | 1 | `faults/late_worker_never_exits` | The longer deadline above. It passes with `--control`, and its test passes |
| Set-up failed | 7 | Both variants of the two lineage scripts, `refused_edit_blocks_next_job`, `follower_never_exits`, `damaged_best_record_blocks_commands` | They need files that are no longer written. All seven pass when adapted |
| Set-up failed | 1 | `commit/retire_after_planned_leave` | A race in its set-up, see below. It passes unchanged at a lower load |

**`retire_after_planned_leave`** needs a machine that leaves after it has stored the record that removes its vote, but before it has stored that record's publication. It tries eight leaves.
At a load above 80, all eight had stored the publication. At a load near 40, the second leave had not, and the job resumed after `retire`; d4ffc713 needed three leaves.
The first guess, that a recent change delays the release, was wrong: the publisher and the handover did not change. A SIGKILL at a fixed time missed the state too, in eight attempts at the high load.
A SIGKILL as soon as `history/state.json` shows an unpublished record reached it in the first attempt, and the job resumed. `test_retirement_resumes_from_the_copy_of_a_former_voter` sets the state up deterministically.

## The repetition on 8a606133

After the last cluster fixes, another independent check ran 122 of those scripts unchanged, 139 cases, once each and six at a time on 8 cores. **No regression was found.**
136 exited with 0, among them `retire_after_planned_leave`, and `listen_backlog_is_128` on Python 3.15.1. The other three are the same limits without a witness, and pass with `--control`.
It left out the seven scripts (nine cases) whose set-up or deadline no longer fits, and did not audit the triggers of the passing ones.
