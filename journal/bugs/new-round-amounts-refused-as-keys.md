# Exact amounts like `1.25E8` were refused as rounded keys

**Found by.** The independent test of the second fix for rounded keys. It was a regression of that fix.

**Symptom.** A category with `500000.0`, `2.5E7` and `1.25E8`, as Spark writes doubles, was refused with an excluded long value, or with any exclusion of an earlier release.

**Cause.** Texts without a plus sign counted too, and the longest cell was taken for the writer's precision.

**Fix.** Java's form is exact up to `E15`, unless it is that of a float32. Mantissas of under 5 digits are exact beside a plain cell with more digits, as R's `1.25e+08` is beside `750000`.

**Test.** `test_exact_round_amounts_are_accepted` in `tests/data/test_respelled_inputs.py`.

The independent test of this fix found that one intact `99999` let 399 keys like `8.66E+08` escape. So that exemption needs at most 16 distinct such texts in the chunk
(`test_many_short_mantissas_beside_an_intact_key_are_refused`).

**Cost.** Up to 16 distinct keys that were rounded to under 5 digits count as exact beside such a cell, unless they have a spreadsheet's form.
