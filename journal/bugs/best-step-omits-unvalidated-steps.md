# `--step best` silently left out steps that were trained without `--validate`

**Found by** the independent test of the operator's tools. A run got `--validate` only for its last part, and named a step with twice the lowest log loss, without a message.

**Cause.** Only archives can be evaluated later. Release 0.2.0 stated that limit, but the sentence was lost when the page was shortened, and nothing reported the steps.

**Fix.** The manual states it again, the status has `skipped_validation_steps`, and `--step best` names them with the replay that evaluates them. The result itself is the one that 0.2.0 documents, so refusing it would break its users. Recomputing those steps would repeat most of the training at the job's end, without being asked for.

**Test.** `test_steps_that_were_trained_without_validation_are_named`.

**Cost.** None.
