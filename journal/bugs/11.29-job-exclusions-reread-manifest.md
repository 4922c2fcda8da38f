# Each exclusion of a job decoded the manifest three times

**Found by** the independent test of sizes of commit 20c8de82. `plan` took 145 to 183 s for 40 exclusions, and 14 s for the same keys in one.

**Cause.** Each step read the dataset's files itself.

**Fix.** `JobDataset` reads the manifest, the exclusions, the lineage and each digest table once for a job.

**Test.** `test_manifest_is_not_decoded_for_each_exclusion` in `tests/ingest/keys/test_carried_counts.py`.

**Cost.** None.
