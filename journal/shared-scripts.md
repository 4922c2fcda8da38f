# Reproduction scripts whose set-up no longer fits

| Script | Why | Test with the same trigger |
|---|---|---|
| `lifecycle/altered_lineage_drops_exclusion`, `hardware/damaged_lineage_drops_exclusion` | `HASH.lineage` is no longer written, and format 4 has a `table_hash` instead of digests. Adapted to the lineage's blob, both variants of each pass | `test_value_without_records_survives_an_edit_and_a_damaged_lineage`, `test_backup_survives_one_damaged_copy_of_each_file_outside_the_dataset_hash` |
| `lifecycle/preprocessing_ignores_checksums` | The lineage has no digests of `prepare`. With an altered `table_hash`, it passes | `test_preprocessing_refuses_an_incomplete_or_altered_bundle`, `test_lost_or_altered_table_is_refused` |
| `commit/refused_edit_blocks_next_job` | It waits for `history.done`, which the machine record replaced. With a fixed wait, it passes | `test_refused_edit_leaves_a_stopped_run_ended` |
| `inputs/fuzz_prepare` | It passes `--workers` in addition to that of its harness, and a repeated option is now refused. With one `--workers`, seed 0 passes | `test_task_graph.py`, `test_one_cell_anywhere_decides_for_all_files_and_splits` |
| `faults/late_worker_never_exits` | It allows 60 s. The [deadline](machine-lifecycle.md#limits) is 15 minutes, because the same history precedes a coordinator's restart | `test_worker_that_starts_after_the_end_exits_at_its_deadline`, with a shortened deadline. It requires exit code 1, not 0 |
| `commit/follower_never_exits` | It waits for `history.done` too. Waiting for `ended_epoch` in the machine record, it passes | `test_follower_exits_although_the_leader_dies_at_the_end` |
