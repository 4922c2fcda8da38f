# A periodic table got biased histograms

**Found by.** The independent test of the weekly workflow.

**Symptom.** `predict` refused the training file of a monthly panel with a quarterly column.

**Cause.** The histograms counted every third record.

**Fix.** They count all included records. The sample that remains for other checks takes a pseudorandom record of each interval. A released bundle
keeps its stored histograms.

**Test.** `test_periodic_table_is_accepted` in `tests/data/test_training_rows.py`.

**Cost.** The last pass of `prepare` counts each cell.
