# `rebuild --scheduler` crashed for a file that was saved again

**Found by** the independent test of the data pipeline. A traceback with "Can't pickle local object".

**Cause.** A task's argument was a `ReadRequest`, whose callbacks are lambdas.

**Fix.** The task builds the request. Replacing the reported lambda left two more among the defaults.

**Test.** `test_rebuild_of_a_file_that_was_saved_again`.

**Cost.** None.
