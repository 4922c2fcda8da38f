# A damaged download entered the dataset

**Found by.** The independent test of large and unusual inputs.

**Symptom.** A label that a proxy flipped was in the dataset, and the lineage had the intact hash.

**Cause.** The parser and the lineage download separately, and nothing compared them.

**Fix.** Each range of an input, job or exclusion file is downloaded until two consecutive copies agree. Comparing with the lineage's download instead
would cost no traffic, but covers neither `predict` nor a checkpoint that is written before the hash is ready. Damage that repeats identically cannot
be told from the object.

**Test.** `test_damaged_download_does_not_enter_a_dataset` in `tests/data/test_object_store_responses.py`.

**Cost.** Twice the requests and bytes for these files. The time was not measured. Datasets and bundles have hashes, and are read once.
