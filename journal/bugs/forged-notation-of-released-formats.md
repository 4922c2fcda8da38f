# Forged fields of dataset formats 2 and 3 passed the audit

**Found by** `tests/audit/test_forged_lineage.py`, once it also ran on these formats, and by a lead from reading the code.

| Forgery | Result before | Cause |
|---|---|---|
| The other date order in `notation.json`, so that the model misreads new rows; any count in `distributions.json`; other `training_files` | Passed | Only format 4 compared [these files](rebuild-accepts-other-schema.md) |
| With `--preprocessing`, no `positive_labels` among the options, and hidden records with the positive label `removed` | A warning | The options may omit inherited values, so that label looked like a placeholder |
| The same without a `label` | A traceback | The same |

**Fix.** The frozen readers use the comparison of format 4, and take the label and its values from the manifest. The dataset is written before exit code 4, so a released job always replays.

The first version also refused a notation that only the files show, as in format 4. We compared 833 datasets of the frozen readers' tests, and 745 random ones that commits e7e2432 and d4ffc713 themselves had prepared.
It refused 2 of e7e2432, which stored no decimal mark where only excluded cells had one. So for these formats a notation that only one side has is a warning; 3 of the 1,578 get it.

**Test.** That file, tests/compat/test_frozen_sidecars.py, and `test_a_positive_label_is_no_placeholder_whatever_the_options_say`. The fields that remain claims are in [the manual](../../docs/reference/rebuild.md#dataset-formats-2-and-3).

**Cost.** Those warnings. A released run that had [lost its notation](new-run-keeps-placeholder-notation.md) and got another one now fails `rebuild` if the files contradict it.
