# A released model scored its own `2.000` as another category

**Found by.** The independent test of the clients and connectors.

**Symptom.** After training on files with both decimal marks, 200 of 400 scores of one of them changed. The known code `100.000` became unknown beside decimal commas in another column.

**Cause.** A regression of [converting grouped categories](new-released-model-grouped-category.md). It took a stored mark of null for "no mark", though it also means "both", and it replaced a known key by an unknown one.

**Fix.** A known key is replaced only by another known key. If no mark is stored, that also needs `--decimal-mark`; without it the cell keeps the release's score, with a warning.

**What stays, and why.** An unknown 2000 that is written as `2.000` scores as a known 2. A released vocabulary has the same key for the number 2 and the code `2.000`, and the attempt to convert both was this regression.

**Test.** `test_released_model_keeps_the_categories_of_training_files_with_both_marks` and `test_released_model_keeps_a_known_code_beside_decimal_commas`. The test after them is expected to fail.
`test_released_model_reads_grouped_categories_with_decimal_commas` now passes the option if training stored no mark.

**Cost.** A released model that was trained on Parquet and knows both 2 and 2000 needs the option.
