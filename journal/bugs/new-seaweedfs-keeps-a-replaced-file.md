# On SeaweedFS, a file that `predict --scheduler` had replaced still gave its scores

**Found by** a lead of the independent test of the data pipeline, and again by a test of `new-single-file-over-a-directory.md`.

**Cause.** SeaweedFS accepts the deletion of an object whose name is a prefix of others, and keeps its content.

**Fix.** If the object is still there, the commit deletes its own objects, then that one, and starts again.

**Test.** `test_directory_replaces_a_single_file`.

**Cost.** On such a store the parts are copied twice, and a failure of the second pass leaves no complete output until the command is repeated.
