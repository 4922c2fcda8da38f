# A refused `train --validate` replaced the best checkpoint

**Found by** the independent test of the operator's tools.

**How it showed.** `--step best` became the last step.

**Cause.** The validator evaluated whatever run was in the directory, and other rows always replace the record.

**Fix.** It evaluates only a step that is published under its own job hash.

**Test.** `test_refused_job_does_not_replace_the_best_checkpoint` fails on e7e2432, and passes now. The script `operations/refused_train_deletes_best_checkpoint` exits 0.
