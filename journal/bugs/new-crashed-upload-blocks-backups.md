# One crash of the coordinator ended all backups on a small disk

**Found by** the independent test of the fixes to the operator's tools. With room for three checkpoints, a kill during a backup made every later one fail with ENOSPC.

**Cause.** An earlier process's upload, or its third manifest, was deleted only after a new manifest, for which there was no room.

**Fix.** A shard's name starts with ids of the coordinator's directory, process and term. Before an attempt, the leader deletes an upload of an earlier
holder of its directory's lock, if that has no ledger: the ledger is written before the manifest is sent. It also deletes a third step if the newest is intact.

**Rejected.** Deleting the older retained step makes room in every case, but the backup must keep two. Deleting any upload without a ledger races with a paused leader.

**A second bug**, a lead from reading that the test reproduced: a leader whose own upload of a step failed deleted its predecessor's upload of the same step,
whose manifest was in flight. Now the shards' names decide, not the step.

**Tests.** `tests/storage/backups/test_backup_cleanup.py`. The reproduction script passed with `--after-manifest`, and in two of three runs without. In the third, the abandoned
upload was deleted and one backup succeeded, and later ones failed with ENOSPC. Probably the ledgers filled the disk: it has room for 1,150 entries in all three.

**Any other upload**, of another directory or boot, or with a ledger, may have a writer that is only paused. The leader first writes an empty `UPLOAD_ID.cancelled` beside its shards,
and then deletes it unless it has a manifest, or a ledger less than 300 s old. A writer looks for that file after its ledger and after its manifest, so it confirms no step that is about to be deleted.
A manifest that arrives even later is skipped by readers, and does not count as one of the two retained steps.

**Cost.** Two more reads of the index for each backup. On a tight disk, a crash between the ledger and the manifest delays backups by 300 s.

**The last step** was missed, which the next independent test of the operator's tools found: the cleanup ended before the head, and a finished job's head never advances.
The same held for a new archive. These steps are uploaded again, so a late index would replace the new one. If such a step has no index, the leader now deletes:

| Upload | Why it gets no index |
|---|---|
| Smaller than the state, after its cancellation was written | Its writer lists the step after the last shard, and then sees the cancellation. |
| Of an exited process, and smaller than the state or in a directory | Only a request to an object store outlives its process. |

A complete upload without an index of any other leader stays, since that leader may be paused just before the index.
The test is `test_an_interrupted_upload_of_the_last_step_is_deleted`.
