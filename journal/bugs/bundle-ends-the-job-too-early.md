# A repeated coordinator could not complete what its bundle had not waited for

**Found by** the independent test of unattended jobs, on real processes with SeaweedFS.

**Cause.** A coordinator that finds its bundle in `--output` only exits, and a bundle is never replaced. So the bundle is the record of the job's end. But it was written without regard
to the job's other results, and was looked for only once.

| How it showed | Fix |
|---|---|
| The rows of `--validate` were unreadable from a restart until the job's end. The bundle was signed with 5 of 16 results, and the exit code was 5. Every repetition, with the rows back, read the failure from the bundle's event log and exited with 5 again, although the message said to start again. | The export fails unless every step has a result, so the next start validates and then writes the bundle. A failure in the log of an existing bundle no longer decides the exit code. |
| The command was repeated during an outage of the store, after the workers had exited with the job. It skipped the check of `--output`, and waited for those workers forever. | It asks the store until that answers, and exits with 1 if a bundle is there. The next start checks it as usual. |
| The store refused only the backup. The bundle was written, and the repetition exited with 0, with the backup at an early step. `--step best` of such a backup is the best of its own steps, and nothing said so. | At first only a warning, which is no fix: without the backup and the workers, no bundle of the best step can be exported. Now a failed last backup exits with 5 and leaves the workers running, like a failed export. A repetition that finds the bundle also reads the backup's manifest. If that is behind, it leads the job without an export, or exits with 5 after 6 failure timeouts without a worker. |

| Option not taken | Why |
|---|---|
| Refuse to start while `--output` cannot be checked | A restart during an outage would stop training at the next archive. |
| Look for `export_completed` in the event log | A scheduler's repetition may have an empty disk. |
| Write the bundle only after the last backup | A failing backup would withhold the result, which has every checkpoint that the backup lacks. `predict`, `evaluate` and `export-float` take `--step best` from it. |
| Complete the backup from the bundle | It would need no worker, but a bundle has no commit record, and the backup would get a second writer. |
| Fail the export at its first attempt if a validation has failed | Tried. After an outage of 100 s it exited with 5 on an error that was no longer current, while the validator was about to succeed. |

**Tests.** `test_no_bundle_is_written_until_every_step_is_validated`, `test_a_repeated_command_completes_the_backup_of_its_bundle` and `test_the_best_step_of_an_unfinished_backup_has_a_warning` in `tests/cluster/coordinator/test_validator.py`, and
`test_command_that_is_repeated_during_an_outage_finds_its_bundle` in `test_unattended_job.py`. Each was seen to fail without its fix.
