# A restart on Dask encoded with the vocabulary of the damaged attempt

**Found by** the independent test of the data pipeline. 37,748 of 50,000 records had the wrong category, with exit code 0.

**Cause.** Each machine caches the lookup table under the paths of task files, and both attempts had the same paths.

**Fix.** `_run_task` adds the file's SHA-256 to its name, and returns that name. So every cache key and the identity of every later task covers the content.

**Test.** `test_second_attempt_with_other_content_has_other_paths`.

**Cost.** One hash of each task file, which a checkpoint needed anyway. Checkpoints of earlier releases are not resumed.
