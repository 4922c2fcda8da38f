# The late copy of a task replaced the winner's file

**Found by** the independent test of the data pipeline. A real category was missing from the vocabulary, with exit code 0.

**Cause.** All copies wrote one path, but only the winner's downloads were confirmed.

**Fix.** Files are named by their content (10.13). A late vocabulary task also no longer has its temporary file in the staged dataset.

**Test.** `test_late_copy_does_not_replace_the_file_of_a_result`.

**Cost.** See 10.13.
