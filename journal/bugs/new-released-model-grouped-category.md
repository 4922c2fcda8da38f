# A released model scored `2.000` as 2 (partly open)

**Found by.** The review of [the fix for `2,0`](new-released-model-decimal-comma.md).

**Symptom.** A model of reader version 3 knew 2000 and 1234. In a file with decimal commas it scored `2.000` as 2, and `1.234` as unknown.

**Cause.** Scoring converted canonical keys, in which `2.000` is already `2`, and only those with a comma.

**Fix.** `released_categories.py` converts cells. Given decimal commas, a cell that is unknown as written becomes its number if that is known.
`2.000` becomes 2000 even if 2 is known, if the training files showed a decimal point, or showed no mark and had 2000. That was [narrowed](new-released-model-rescores-known-category.md).

**What stays, and why.** If the training files had decimal commas, they stored one key for `2.000` and `2`, and no scoring can separate one embedding row.
The model must also score its training files as it was trained, so `prepare --preprocessing` keeps the earlier reading.

**Test.** `test_released_model_reads_grouped_categories_with_decimal_commas`. `test_released_training_with_decimal_commas_keeps_2000_apart_from_2` is expected to fail.

**Cost.** Such rows score otherwise than in the earlier release. Each text column with a point or comma is dictionary-encoded once more (not timed).
