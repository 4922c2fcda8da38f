# A released model's negative label `3` was refused beside `03`

**Found by.** The independent test of the clients and connectors.

**Symptom.** `evaluate` refused the training file of a model with the positive label `03` and the negative label `3`, in format 1 or with `--allow-unknown LABEL`.
Conversely, `t` beside the positive `true`, and `Yes` beside `Y`, silently counted as negative.

**Cause.** The [check of spellings](new-respelled-positive-label.md) lost the stored negative labels with that option, and knew only `true` and `false`.

**Fix.** Stored negative labels are always accepted. `true`, `yes`, `t`, `y` and 1 are spellings of each other, and so are their opposites. The exception is a positive `F` or `N`, which is usually a status code; only its own word is its spelling.

**What stays, and why.** Format 1 stored no negative labels, so it cannot tell this model from one whose `03` was respelled. It needs `--allow-unknown LABEL`, which the error names; accepting it would give the other model wrong metrics.

**Test.** `tests/data/test_respelled_labels.py`.

**Cost.** That upgrade step.

**Later.** The independent test of this fix found that `rebuild` refused a bundle that was made before it, with the negative code `T` beside `1`. A rebuild now skips the check, since the dataset hash covers the labels (`test_rebuild_accepts_the_labels_that_prepare_accepted`).
