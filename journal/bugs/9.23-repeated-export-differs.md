# A repeated export gave another verdict than the first

**Found by** the independent test of unattended jobs (9.23), and a review of the repeatable commands (KB48).

**How it showed.** `export` refused the bundle that an earlier release had written of the same run. After exit code 5 for a bundle without an archive, `export` exited with 2, and `coordinator --output` with 0.

**Cause.** Each command compared other fields. `export` took the package hash from `bundle.json`, where it is null in format 1.

**Fix.** Both use `find_bundle_problem`, which computes that hash. A bundle records the archives that it lacks as its last event, so each repetition exits with 5 too.

**Tests.** `test_a_repeated_export_accepts_the_bundle_of_an_earlier_release`, `test_a_bundle_that_lacks_an_archive_fails_each_repetition`.

**After the independent test of this fix.** A bundle of an earlier release has no such event. For those, `coordinator --output` takes the expected archives from the bundle's validation results and from the run's backup (`test_an_earlier_bundle_that_lacks_an_archive_is_not_complete`).
