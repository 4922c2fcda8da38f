# A shared `--output` revealed only a finished job

**Found by** the independent review of [other-stores.md](../other-stores.md). Without a backup, a leader without proof exported the unedited job although another had published an edit, so one step had two hashes. KB1 to KB3 moved the step back beside the same `--output`.

**Cause.** Only the backup had voter records.

**Fix.** Without a backup, they go to a hidden directory beside `--output`, under the same rules. There are four differences:

- They are never a proof, because the directory may be local or unwritable. A refusal counts as no record; an outage does not.
- A run that no store or machine knows is ignored. Nothing could be resumed, and an unattended job must finish after a total loss.
- Nothing is written until a takeover, a retirement or a dropped voter.
- The bundle replaces them.

**Tests.** `test_leader_without_proof_exports_no_revision_that_another_has_replaced`, `test_output_reveals_the_steps_that_no_reachable_process_knows`, the `output` cases of `tests/simulation/test_other_stores.py`, `tests/cluster/coordinator/test_output_records.py`.

**Cost.** A retirement pauses while the output's storage is down. After a takeover under `--retire-after`, each round of reads makes two requests there.
