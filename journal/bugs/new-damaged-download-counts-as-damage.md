# A damaged download counted as a damaged object

**Found by** the independent test of the operator's tools.

**How it showed.** After one flipped bit in a download, `export` of an intact backup returned step 0 instead of 500, and `verify` exited with 4 for an intact bundle.

**Cause.** Files with a hash were downloaded once, and every reader took a mismatch for stored damage.

**Fix.** `S3Path.open` always downloads a range until two copies agree. Repeating only after a mismatch would be cheaper, but each
streaming reader would need its own retry. Dataset records have one reader, which downloads a bad page again.

**Test.** `tests/data/test_object_store_damage.py`; seen to fail without the fix. Two tests that count a model's downloaded bytes now expect the confirmation.

**Cost.** Bundles, backups and a warm start's model are downloaded twice.
