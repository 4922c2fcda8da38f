# `predict` without `--scheduler` could destroy a directory of parts in a store

**Found by** the independent test of the fixes for tables. A refused upload left no output. Beside a commit of `predict --scheduler`, both commands exited with 0 and left none.

**Cause.** The first fix of 10.35 deleted the parts before the upload, and without fencing a running commit.

**Fix.** The file is committed as the directory's only part, by the protocol of 10.15. Uploading an object of the directory's name first is no option: SeaweedFS refuses it. A commit whose copy the store refuses now also removes its marker, so the earlier output stays readable; but not if a copy had a second attempt, since the next independent test let the first one end late. That test also left a file beside parts, so the command looks for parts again after its upload. On a file system, a failure moves the directory back.

**Test.** The tests `*without_a_scheduler*` and the last two of `test_prediction_writers.py`.

**Cost.** Such an output stays a directory.
