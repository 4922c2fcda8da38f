# A recursive glob read a failed Spark job's task files

**Found by.** The independent test of the clients and connectors.

**Symptom.** `loans/**/*.csv` gave partial tasks without a warning.

**Cause.** Only a `_temporary` beside the files was looked for, not one above them.

**Fix.** A file below `_temporary/N/`, or below a staging directory of Spark or Hive, is refused.

**Test.** `test_a_named_file_of_an_unfinished_task_is_refused` in `tests/data/test_commit_logs.py`.

**Cost.** None.
