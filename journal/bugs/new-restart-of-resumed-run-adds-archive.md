# Each restart of a resumed run added an archive

**Found by** the independent test of the operator's tools: six restarts of `train BACKUP --backup BACKUP` left six more permanent checkpoints on the holders, in the backup and in the bundle.

**Cause.** A run archives the step from which it resumes. Each start reads that step from the backup, which the run itself has advanced.

**Fix.** A leader archives that step only if the run's record has not reached it, or already has it as an archive. The second condition keeps the schedule of a run from a bundle,
so that a new leader still adopts its running generation. **Cost:** none. Archives that earlier restarts added stay.

**Test.** `test_a_restart_with_the_advanced_backup_adds_no_archive`.
