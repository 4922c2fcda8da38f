# A damaged download of `exclusions.json` dropped an erasure

**Found by** the independent test of the clients and connectors.

**How it showed.** `prepare --preprocessing s3://...` got one flipped bit, included the erased record, and stored the damaged digest.

**Cause.** Only input, job and exclusion files were downloaded until two copies agree. No hash covers most of a dataset's JSON files either.

**Fix.** Every object that is opened as a file is confirmed in that way.

**Test.** `test_damaged_download_drops_no_carried_exclusion`; seen to fail without the fix. The reproduction script passes.

**Cost.** Those files are downloaded twice.
