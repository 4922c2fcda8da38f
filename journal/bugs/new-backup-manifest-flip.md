# An altered manifest deleted an archive of the backup

**Found by.** The independent test of the operator's tools.

**Symptom.** Archive step 20 became 21 in the newest manifest. The resumed run dropped that archive, and deleted its shards.

**Cause.** The manifest had no checksum.

**Fix.** It has one, and an altered manifest is skipped. In those of earlier releases, an archive whose index matches only its step or only its hash
shows the same.

**Test.** `test_an_altered_archive_step_in_a_manifest_loses_no_archive` in `tests/cluster/coordinator/test_backup_content.py`.

**Cost.** One more field, which earlier releases ignore.
