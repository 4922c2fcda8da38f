# The bundle of a dataset from erased files did not rebuild

**Found by** reading `rebuild` while adding the cell hashes.

**How it showed.** A job trained on the dataset that `rebuild` had made from blanked or shortened files. `rebuild` of its bundle
refused those same files.

**Cause.** Files with the recorded hashes were always read as if they had a row for each excluded record.

**Fix.** If the lineage names no exclusion for its excluded records, the blank and the deleted form are tried too.

**Test.** `test_bundle_of_a_dataset_from_erased_files_rebuilds`; seen to fail without the fix.
