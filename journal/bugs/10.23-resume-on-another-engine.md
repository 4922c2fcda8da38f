# A local checkpoint made every repetition with `--scheduler` fail

**Found by** the independent test of the data pipeline. Exit code 2, "No such file or directory".

**Cause.** A cluster has further tasks above 64 scans, and their inputs were deleted.

**Fix.** The checkpoint records for which kind of engine files were deleted, and the other kind starts over. Before that deletion, either resumes.

**Test.** `test_command_continues_on_another_engine_after_its_first_pass`.

**Cost.** A change of the engine in the last pass repeats the first.
