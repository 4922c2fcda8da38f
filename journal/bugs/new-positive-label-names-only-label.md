# `--positive-label COLUMN=VALUE` was a value if there was one label

**Found by** the independent test of input. Alone it was refused. Beside another positive value it gave a warning, and its records were negative.

**Cause.** Only a target matrix parsed the column, but the manual has the form for any label.

**Fix.** Reader 6 removes the label's name before anything reads the options, so the lineage has the plain value and `rebuild` is unchanged. A value that `--preprocessing` has stored stays as it is.

**Test.** `test_positive_label_may_name_the_only_label` in `tests/ingest/test_respelled_labels.py`.

**Cost.** In a cold start, the value `dpd=90` of a label `dpd` must be written `dpd=dpd=90`.
