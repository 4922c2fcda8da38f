# A stale voter resumed a deleted run at an older step

**Found by** reading the code, and reproduced with real processes and in the simulator. One of three machines was killed, and the job was stopped at step 595 and exported.
Two jobs later, the other two had deleted the run. Its coordinator then started with an empty `--run-dir`, and answered step 156 under the same run id.

**Cause.** The stale voter never learned of the export, so it keeps the run. The others answer with empty disks, and a leader proceeds once every voter has answered.

**Fix.** The run continues from the stale copy under a new `run_id`, as it would from step 0 if no machine had kept it. A leader sees the case in two ways:

- Before a machine deletes a run, it stores the run's id and last step in `deleted-runs.json`. A later step there than the head's also reveals the case beside an old store.
- An earlier release stored nothing, and a disk may have been replaced since. So an empty store also suffices, if two or more voters have new disks and were a write quorum.
  One new disk is within the fault model, and keeps the id.

Waiting for `retire` was rejected: the later steps are in the bundle, and no machine can bring them back.

**Tests.** `tests/simulation/test_deleted_runs.py`, and with real processes `test_machine_that_missed_the_end_of_a_deleted_run_resumes_it_under_a_new_run_id`.
They replace an expected failure that could never pass: it required the leader to wait, and then to finish without any further event.

**Cost.** About 40 bytes for each deleted run, on the disk and in each answer to a probe.
