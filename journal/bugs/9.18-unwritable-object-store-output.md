# An `s3://` output that could not be written was not refused

**Found by** the independent test of unattended jobs.

**How it showed.** Without the permission to write, the whole job trained, and exited with 5. Without the permission to read, or without the bucket, the exit code was 1.

**Cause.** Only a local output was tested, and a refusal by the store was passed on as a failure.

**Fix.** The coordinator starts and aborts a multipart upload, which needs the same permission, and leaves no object if it is killed. A denial and a missing bucket exit with 2. Other refusals, such as for expired credentials, keep exit code 1.

**Test.** `test_an_object_store_that_cannot_take_the_bundle_is_refused`.
