# The known issues of input, and why each stays

One row for each clause of the README's known issues under "Input", except tables and object stores, and under "Data of earlier releases".
A **pair** is two histories with the same input and the same parent, apart from hashes that only the original input can be compared with. They need different results, so no rule is right for both.
A pair holds for what the parent stores today. Two clauses rest on a failed attempt instead: the value with one reading, and the ignored identifier of a new dataset.
Tests are below `tests/`. A quoted name is a pair of `support/ingest/equal_weeks.py`, which `ingest/keys/test_equal_weeks.py` builds and runs.

| Clause | Pair | Attempt, and details |
|---|---|---|
| A new key of an earlier shape | "growth, or a copy under the next number"; "deletion and growth, or a replaced key" | Comparing the other cells: [KB10](KB10-KB11-KB40-equal-weeks.md) |
| Duplicates under a new shape, beside the originals | "new series, or renumbered copies"; "stray key, or a masked copy" | The same |
| A new series in a file of new records | "new records and a new series, ..." | The same |
| A rare new length among names | "new short name, ..."; "new long name, ..."; "new short address, ..." | The same |
| Refused: a series after a deletion, in a window or in a panel | "deletion and a new series, ..."; "series in a rolling window, ..."; "series in a panel, ..." | [Campaigns](../unexplained-key-layouts.md); [accepting it after a deletion](masked-erasures-pass-as-a-series.md) was undone |
| Refused: a new key with an excluded key's digits and another suffix or separator, like `12345` beside `12/345` | Another loan, or a copy from an export that drops the separator. `test_released_key_does_not_exclude_a_joined_key_that_is_no_variant` has the refusal; no test builds both histories | [It now applies after every dataset](new-released-dataset-misses-extended-key.md) |
| Refused: an excluded number under another prefix | "new branch, ..."; "series with the excluded number, ..."; "counter that reaches the excluded number, ..." | [Listing more affixes](ordinary-weeks-equal-changed-keys.md) |
| The same for an earlier key, in a changed file after a bundle of 0.2.0 | `test_bundle_of_reader_5_does_not_show_a_key_with_the_digits_of_an_excluded_one` | [Fixed after a dataset, and for an unchanged file](new-released-dataset-lacks-companions.md) |
| Refused: short counters at a round number | "counters that reach 10 in a window, ..."; "... in a panel, ..." | [Counting distinct numbers](ordinary-weeks-equal-changed-keys.md) |
| Refused: a hexadecimal counter | "hexadecimal counter in a window, or a mask" | |
| Refused: only new random keys in another spelling | "new uuids without hyphens, ..."; the three "new random keys ..." | |
| Refused: a longer amount around an excluded fraction | "larger amounts that end in the excluded one, ..."; "longer amounts that start with ..." | [Three rules](new-extended-fraction-escapes.md) |
| Refused: a new placeholder among ignored amounts | "placeholder among ignored amounts, or masked copies" | [It can be declared](new-ignored-column-gains-placeholder.md) |
| Refused: the first dates of an empty column, or a code like `2021-13` | `PAIRS` of `ingest/keys/test_empty_columns.py`. A value with one reading, like `Mar 2020`, has none | [Accepting them lost erasures, and taking such a value for a date refused codes](new-empty-column-loses-period.md). Fixed for words. One restatement ends the refusal |
| Fractions of several sizes that are renumbered, or extended to an earlier size | "larger amounts, ..."; "larger amount of an earlier size, ..."; "larger ignored amounts, ..."; "file of larger ignored amounts, ..." | [Three rules](new-extended-fraction-escapes.md) |
| A deleted borrower's categories: no sampled identifier, or a bundle of d4ffc713 | `test_parent_without_a_sample_is_equal_for_a_snapshot_and_for_new_loans` | [Judging by the vocabularies](new-restated-week-keeps-erased-category.md) or [by any sample](new-label-shows-false-snapshot.md) erased trained rows. [Fixed after a dataset](new-earlier-dataset-hides-snapshot.md). [A sample of every ignored column](ignored-columns-have-no-sample.md) worked, but revealed its keys |
| The same, restated in another form | `test_snapshot_in_another_form_has_the_bytes_of_new_loans` | The same |
| The same, after over half of the keys left at once | `test_file_with_under_half_of_the_earlier_keys_warns_of_the_keys_that_stay` | [Fixed for a run-off](new-shrunk-portfolio-is-no-snapshot.md) |
| Midnights of another time zone database | `test_midnight_of_another_database_has_the_bytes_of_a_time_of_day` | [KB54](KB54-notes-follow-python-unicode.md) |
| Another unit of durations, by a small factor or with other odds | `test_another_unit_has_the_bytes_of_another_portfolio` | [KB16](KB16-small-unit-factors.md); [the factor of 1.5 with few events](new-few-events-hide-another-unit.md) |
| Shorter durations with few events or few censored records | `test_young_loans_have_the_bytes_of_a_larger_unit` | [Refusing them](new-few-events-hide-another-unit.md) hit ordinary files |
| Another unit after 0.2.0 | `test_reader_5_stored_nothing_about_durations_above_the_last_horizon` | [Counting the ended records](new-few-events-hide-another-unit.md) |
| A new category that is refused as a fill value | `test_fill_value_has_the_bytes_of_a_new_category` | [KB49](KB22-KB49-fill-values-of-categories.md) |
| `MG7` or `LN7-2` beside `LN7` after an earlier bundle | The four "... after a released bundle, ..." | [KB13](KB13-first-conversion-misses-changed-keys.md) |
| `2.000` without a decimal mark | `test_grouped_category_has_the_bytes_of_a_decimal_type` | [KB21](KB21-grouped-categories-of-old-models.md) |
| `2.000` with a model of readers 1 to 3 | `test_model_of_reader_3_reads_an_unknown_grouped_category_as_unknown`, which first compares the two datasets | The same |
| `2,0` in its later datasets | `test_later_dataset_of_reader_3_keeps_the_list_and_the_number_that_it_trained` | Applying the mark: [KB21](KB21-grouped-categories-of-old-models.md) |
| A middle partition that was not excluded by its value | `test_excluded_middle_partition_has_the_bundle_of_a_trained_one` | [KB50](KB50-labels-and-partitions-of-old-models.md) |
| A negative label `3` in format 1 | `test_format_1_has_one_dataset_for_two_meanings_of_a_label` | The same |
| An edit that `rebuild` misses | `test_edited_cell_has_the_bundle_of_an_unchanged_one` | [KB19](KB19-edits-beside-conversions.md) |
| A job's value in a rebuilt dataset | `test_unmatched_value_of_the_job_has_the_bundle_of_one_of_prepare` | [KB20](KB20-job-values-of-released-bundles.md) |
