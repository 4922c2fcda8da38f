# A stale voter resumes a deleted run at an older step

**Open.**

**Found by** reading the code, and reproduced once with real processes and in the simulator. One of three machines was killed, and the job was stopped at step 595 and exported.
Two jobs later, the other two had deleted the run. Its coordinator then started with an empty `--run-dir`, and answered step 156 under the same run id. The bundle has the later steps.

**Cause.** The stale voter never learned of the export, so it keeps the run. The others answer with empty disks, and a leader proceeds once every voter has answered.

**Not tried.** Each deletion would have to leave the run's id and last step behind, and a leader would have to read them and give the resumed run a new id.
That changes the disk format and the start of a term, and there was no time left to test it.

**Expected failure.** `tests/simulation/test_head_evidence.py::test_step_does_not_move_back_if_only_a_stale_voter_keeps_a_deleted_run`, in which empty disks stand for the deletion.
