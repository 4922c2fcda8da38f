# `predict` without `--scheduler` could destroy a directory of parts in a store

**Found by** the independent test of the fixes for tables. A refused upload left no output. Beside a commit of `predict --scheduler`, both commands exited with 0 and left none.

**Cause.** The first fix of 10.35 deleted the parts before the upload, and without fencing a running commit.

**Fix.** The file is committed as the directory's only part, by the protocol of 10.15. Uploading an object of the directory's name first is no option: SeaweedFS refuses it. A commit whose copy the store refuses now also removes its marker, so the earlier output stays readable. On a file system, a failure moves the directory back.

**Test.** The tests `*without_a_scheduler*` of `test_prediction_writers.py`.

**Cost.** Such an output stays a directory.
