# Old models refused an excluded partition, and a negative label

**Found by** the independent tests of earlier releases; both were expected failures.

**A wholly excluded partition.** Readers 1 to 3 stored neither a file's partition value nor its records. But their lineage has the order of the files, and their manifest the excluded ranges.
So the first or last file is wholly excluded if the range at that end has at least its rows. Scoring now checks that, and then only warns of the unknown value.

A file between others is accepted if an exclusion of the lineage selects its partition value (`test_partition_that_a_released_bundle_excludes_by_value_is_scored_alone`).

**No fix for such a file that was excluded otherwise.** Take three files with 160 records, of which 40 to 79 are excluded, and a middle file of 40 rows. If the first has 40 rows, the middle one was excluded, and must be scored. If it has 80, the middle one trained, and under another
partition value it gets wrong scores. The input for scoring is the same, and the bundle has only the size and the SHA-256 of the first file, which do not give its row count (`test_excluded_middle_partition_has_the_bundle_of_a_trained_one`).

**No fix for the label.** Format 1 stored no negative labels and no lineage. Training on `03`, `3`, `1` and on `03`, `2`, `1`, with the positive label `03`, gives datasets that are equal in every file (`test_format_1_has_one_dataset_for_two_meanings_of_a_label`).
In a new file, `3` is negative for the first model. For the second it is a `03` that lost its zero, also beside `03` if two exports were joined. Accepting it gives wrong metrics for one, so it needs `--allow-unknown LABEL`.

**Tests.** The last three of `tests/scoring/test_scoring_training_files.py`.

**Cost.** Such a model reads its lineage when it is loaded, and such a file is read once more.
