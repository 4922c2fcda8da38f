# A killed repetition of `prepare` broke a complete dataset

**Found by** the independent test of the data pipeline. `train` refused the dataset, and once the table had new rows, nothing could repair it.

**Cause.** The lineage, the exclusions and their checksums were replaced one by one. A local output had the same mistake.

**Fix.** `prepare` first stores the earlier JSON files in `checksums.json`, from which `open_regular_file` then serves them, and stores the new checksums after the files. Lists of excluded keys are deleted after that. Keeping the earlier package would drop a new exclusion that selects no further record, and would keep the lineage of a snapshot that may be vacuumed.

**Test.** `test_readers_see_the_earlier_or_the_new_package`.

**Cost.** Each read of one of those five files also reads `checksums.json`. Earlier releases refuse a dataset in the interrupted state, as before. At first that file had the size limit of one document, so above about 190 MiB of JSON files the replacement was not atomic. Its limit now fits all five.
