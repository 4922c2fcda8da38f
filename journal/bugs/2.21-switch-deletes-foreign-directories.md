# A switch deleted the user's `shards/` and `exclusions/`

**Found by** the independent test of the operator's tools.

**How it showed.** Files that exactring had not written disappeared from `--data-dir`.

**Cause.** It removed both directories by name.

**Fix.** Each cache deletes only files with its own names, and the shard cache only beside its own lock file. It also refuses to overwrite a foreign `manifest.json` or `index.bin`.

**Test.** `test_job_with_other_exclusions_follows_a_finished_one`, at its first assertion, fails on e7e2432, and passes now. The script `operations/switch_deletes_foreign_directories` exits 0.
