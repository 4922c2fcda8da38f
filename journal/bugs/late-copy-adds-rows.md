# A late copy of an interrupted `predict` added rows to the next output

**Found by** a lead from reading, which a proxy that defers one `CopyObject` then reproduced in two ways. Parquet readers accepted 360 rows for 240, after exit code 0.

**Cause.** Only the deletion of its source stopped a copy of an earlier commit. That fails if the store has already read the source, as it may have for a part of gigabytes.
And a resumed command has the same sources, so there a request that was merely delayed could arrive after the last listing.

**Fix.** A commit first gives each part's name a small placeholder, and then copies with `If-Match` on it. The next commit lists that name and deletes it, so the late copy fails.
A resumed command also deletes its sources and lists the output once more, before it removes the markers. That needs no conditions.

| Option | Verdict |
|---|---|
| Multipart copies, whose upload IDs the next commit aborts | Needs `UploadPartCopy` for every part, and changes the ETags by which a repetition recognizes its output |
| `If-None-Match`, and an empty part at each name of an interrupted commit | The empty parts stay in the output, and protect it only until the next commit |
| The same names for a resumed commit | A delayed deletion could then remove its parts |
| Placeholders by `PutObject` | A delayed one would damage the next output. As a copy, it fails with its source |

Only the chosen one was built.

The independent test of this fix found that on a store that ignores the conditions, the late first attempt of a placeholder's copy overwrote the finished part.
So two copies among the sources now probe the store, and one that fails the probe gets no placeholders (`test_first_attempt_of_a_copy_may_arrive_after_the_last_check`).

**Test.** In `tests/object_store/test_prediction_writers.py`, `test_copy_that_outlasts_the_next_command_adds_no_rows` and `test_copy_that_arrives_at_the_end_of_a_resumed_commit_changes_nothing` failed before.
A proxy cannot delay a request inside the store, so the first restores the source before it forwards the request.
It therefore does not show when a store evaluates the condition. One that does so only at the start of a copy passes the probe, and can still add rows. Amazon S3 was not tested.

**Cost.** One more copy and two lookups for each part, three small requests for each commit, and boto3 1.41. A resumed command that fails at its last deletions scores again.
A store that ignores or rejects conditions on a copy works as before, and there a copy that it holds for a whole later command can still add rows, which is an expected failure. Aborting multipart copies might close that on some of those stores, and was not tried. If a store holds the copy of a placeholder that long, readers refuse the output.
