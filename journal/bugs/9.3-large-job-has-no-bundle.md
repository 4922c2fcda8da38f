# A job of many listed ranges trained, but got no bundle

**Found by** the independent test of size thresholds. Its `job.json` exceeded 256 MiB.

**Cause.** Only the reader had the limit.

**Fix.** `check_run_settings` refuses a job or lineage above the 1 GiB of a blob, and a bundle's indented job may have 3 GiB, so finished runs get their bundle. A list of keys may have the size of any blob, because 200 million values can exceed 8 GiB. 9.1 and 9.2 are in streamed-bitmap-fails-export.md and large-lineage-fails-export.md.

**Test.** `test_a_job_may_exceed_the_limit_of_other_documents` and `test_a_run_that_no_bundle_can_hold_is_refused` in tests/audit/test_shipped_checks.py.

**Cost.** An untrusted bundle can make `verify` read 3 GiB into memory.
