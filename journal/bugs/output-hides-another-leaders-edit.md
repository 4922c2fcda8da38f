# A shared `--output` revealed only a finished job

**Found by** the independent review of [other-stores.md](../other-stores.md). Without a backup, a leader without proof exported the unedited job although another had published an edit, so one step had two hashes. KB1 to KB3 moved the step back beside the same `--output`.

**Cause.** Only the backup had voter records.

**Fix.** Without a backup, they go to a hidden directory beside `--output`, under the same rules. There are four differences:

- They are never a proof, because the directory may be local or unwritable. A refusal counts as no record; an outage does not.
- A run that no store or machine knows is ignored. Nothing could be resumed, and an unattended job must finish after a total loss.
- Nothing is written until a second term, a retirement or a dropped voter.
- They are deleted after the export, except a final one.

The independent test of the fix found four errors in its first version.

| How it showed | Cause | Fix |
|---|---|---|
| An added `--backup` made a leader withhold for its own `--output` | A backup switched the output off as a witness | A run that has used the output keeps it, beside the backup |
| Step 1133 became 82 after a retirement under 0.2.0 | Only a voter that was dropped in this term caused a record | Every later term writes one |
| With 150 ms of latency, `saved_step` stayed null after a takeover | Each read also looked for the bundle, which had replaced the final record, and repeated refused requests: four to six in all | The final record stays, and a refusal is remembered |
| Step 2000 became 134 after the bundle was moved away | The same deletion of the final record | The same |

**Tests.** `test_leader_without_proof_exports_no_revision_that_another_has_replaced`, `test_output_reveals_the_steps_that_no_reachable_process_knows`, the `output` cases of `tests/simulation/test_other_stores.py`, `tests/cluster/coordinator/test_output_records.py`.

**Cost.** A retirement pauses while the output's storage is down or full. After a takeover under `--retire-after`, each round of reads looks for one file there, as in a backup.
