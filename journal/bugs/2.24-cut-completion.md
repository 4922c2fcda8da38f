# A cut reply passed for a completed upload

**Found by.** The independent test of the connectors.

**Symptom.** `export` exited 0 with a bundle that lacked a large file.

**Cause.** boto3 takes status 200 with an empty body for the success of CompleteMultipartUpload.

**Fix.** The handler for cut listings also covers the start and the completion of a multipart upload.

**Test.** `test_multipart_request_without_a_result_is_repeated` in `tests/data/test_object_store_responses.py`.

**Cost.** If the store did complete the upload and refuses the repetition, the command fails and must be run again.
