# `--backup` hid the voter records beside `--output`

**Found by** the independent check of the promises against a record of answers. A run went on without its backup, and retired its voters. After the loss of `--run-dir`, a coordinator with `--backup` heard the retired voters first, and the saved step moved back from 845 to 95, although the directory beside `--output` had the retirement.

**Cause.** With a backup, a leader [read that directory](output-hides-another-leaders-edit.md) only if a known record named it. The retired voters' records were older than the first that did.

**Fix.** Each check of `--output` for a bundle also reads the records beside it. A takeover already waits for that check, and repeats it once the machines have reported. The leader still writes there only if a record names the directory.

We rejected reading it together with the backup: an outage of `--output` would then hide the backup's records from a restart, and pause a retirement.

**Tests.** `test_backup_hides_no_output_record_from_voters_that_predate_it`, and the two tests after it for a refusal and an outage.

**Cost.** With both options, one more listing at the start of a term, at a takeover and before a new run. A refusal counts as no record. If that directory is down while `--output` answers, the last two pause.
