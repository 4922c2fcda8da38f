# A stale voter resumed a deleted run at an older step

**Found by** reading the code, and reproduced with real processes and in the simulator. One of three machines was killed, and the job was stopped at step 595 and exported.
Two jobs later, the other two had deleted the run. Its coordinator then started with an empty `--run-dir`, and answered step 156 under the same run id.

**Cause.** The stale voter never learned of the export, so it keeps the run. The others answer with empty disks, and a leader proceeds once every voter has answered.

**Fix.** Before a machine deletes a run, it stores the last step, its chain hash and its job hash in `deleted-runs.json`, with a checksum. A leader with an older head treats that step like one whose ledger
was lost: it recomputes up to it, compares the chain hash, and answers no step until then. The run keeps its id.

**What failed.** The first fix gave the run a new id at the older step. That kept the steps of one id monotonic, but broke the promise that the id changes only when a backup is resumed.

A new run still begins from the stale copy in two cases, as it would from step 0 if no machine had kept one:

- The job file is not the deleted run's last revision. It is another job, with other hashes.
- **Open:** no machine recorded the deletion, because an earlier release made it, or the disks were replaced since. The sign is an empty store, and new disks on two or more voters that were a write quorum.

**No fix is possible** for the second. Let the run end at step 595 in one history, and at step 900 after an edit at step 700 in another. The stale disk, the emptied disks and the job file are the same in both.
Under the old id, every step below 900 moves back in the second history, and every step from 700 on has another hash. So the leader can keep the id only by answering nothing, for good.
Waiting for `retire --accept-unknown-saves` would only make the operator accept that, and the released manual says that a leader proceeds once every voter has answered.

**Tests.** `tests/simulation/test_deleted_runs.py`, with the expected failure `test_run_that_an_earlier_release_deleted_keeps_its_id`, and with real processes `test_machine_that_missed_the_end_of_a_deleted_run_answers_no_older_step_of_it`.

**Cost.** About 200 bytes for each deleted run, on the disk and in each answer to a probe. `saved_step` is null while the deleted steps are recomputed.

[The cluster record](../cluster-record.md) has since replaced this fix.
