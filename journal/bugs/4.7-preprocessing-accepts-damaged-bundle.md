# `--preprocessing` accepted an incomplete or altered bundle

**Found by.** The independent test of clients and connectors.

**Symptom.** The exclusions were dropped without a message.

**Cause.** A missing `lineage.json` meant no exclusions, and no checksum was compared.

**Fix.** The bundle's files are read through `BundleFiles`. A copy of its `preprocessing` directory is refused, and so is a dataset that has lost the
`exclusions.json` that its notation implies.

**Test.** `test_preprocessing_refuses_an_incomplete_or_altered_bundle` and `test_dataset_that_lost_its_carried_exclusions_is_refused` in
`tests/data/test_exact_exclusions.py`.

**Cost.** None.
