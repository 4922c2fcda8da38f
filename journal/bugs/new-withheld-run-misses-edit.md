# A leader without proof finished a revision that another had replaced

**Found by** the independent test of the fixes for the saved step: with two private stores and no backup, a paused coordinator resumed, skipped its voters and finished the unedited job. 151 published hashes changed.

**Cause.** The last step needs no proof, because no step is later. That is true of steps, but not of edits.

**Fix.** A coordinator that withholds its steps exits with 1 if its job file has changed since its start, and with `--backup` each edit is recorded there at once.
Waiting for proof at the last step was rejected: after the loss of all machines there is none, and the job must finish.
It stays open if that coordinator has its own copy of the job file and no backup. Nothing that it can reach then differs from a history without the edit.

**Test.** `test_coordinator_without_proof_exits_after_an_edit_of_its_job_file`, and the expected failure `test_leader_without_proof_publishes_no_revision_that_another_has_replaced`.

**Cost.** While steps are withheld, the job file is read twice a second, and any change restarts the coordinator.
