# A delayed request of a loser damaged the output of three commands (narrowed)

**Found by** the review of `new-two-writers-of-one-prefix.md`. An interrupted command had left an object with the winner's bytes. The loser's delayed upload or deletion then hit the complete output, which readers refuse.

**Cause.** An ETag identifies content, so the winner's upload did not end the loser's condition. Deletions had no condition.

**Fix.** In an incomplete output, a leftover that already has the new bytes is uploaded in other parts, which gives it another ETag. A deletion names the ETag that it has read.
A streamed file of a bundle is sent before its leftover is known, so its first part always ends at a random offset, one of at least 11 million.

**Open.** A small object has only two ETags. So a second interrupted command that replaces the leftover lets the winner restore the ETag that the loser names. Every output has small objects. On a store that ignores `If-Match` in a deletion, three commands suffice.

**Why no order of requests fixes it.** S3 evaluates only an ETag or an absence, and the loser's request is fixed before the winner starts. The winner must store given bytes under a given name, and below 5 MiB those have two ETags. Interrupted commands can have shown both to two losers. The only other request that stops a delayed one is the abortion of its multipart upload. Finding that upload needs `s3:ListBucketMultipartUploads`, which the manual's policy lacks and which cannot be limited to a prefix; recording it in an object adds a file to a bundle, whose delayed upload damages it likewise. It would not stop a deletion either. What remains is the writer in every file's name, but an auditor's `sha256sum` and `check_model.py` rely on the fixed names.

**Test.** `test_delayed_request_spares_a_leftover_with_the_bytes_of_the_winner`; `test_delayed_upload_spares_a_streamed_file_with_the_bytes_of_a_leftover`, which failed before; the open case is the test after them.

**Cost.** One more request for each deleted leftover. Such an upload is read back.
