# A released model scored `2,0` as an unknown category

**Found by.** The review of [the fix for new models](4.20-decimal-comma-codes.md).

**Symptom.** A model of reader version 3 knew `2`, but not `2,0`, even with `--decimal-mark ,`.

**Cause.** Its vocabulary may have keys with commas, so none was converted.

**Fix.** Scoring converts `2,0` or `2,5` if the file has decimal commas, the cell is unknown as written, and the number is known. `2.000` [followed](new-released-model-grouped-category.md). `prepare --preprocessing` keeps the earlier reading.

**Test.** `test_released_model_applies_a_decimal_comma_to_categories`.

**Cost.** Such rows score otherwise than in the earlier release. Chunks with such keys look them up twice more (not timed).
