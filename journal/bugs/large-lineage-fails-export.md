# A job with over 6.3 million excluded values had a lineage that no bundle could hold

**Found by** the independent test of size thresholds. A job with 1.1 million excluded keys exported a `lineage.json` of 47 MB, which is 43 bytes for each value.

**Cause.** The limit of 10 million values was chosen so that their digests fit a document of 256 MiB once. A bundle has those of its job twice, in `items` and in `job_items`.
From 6.3 million on, nothing refuses the job, but the check that ends each export refuses its lineage with `lineage.json is larger than 268435456 bytes`. No job of that size was trained; the test writes its lineage.

**Fix.** A bundle's lineage may have 1 GiB, like the run's blob of it. Storing the digests once would change the format, and a lower limit would refuse jobs that the manual allows.
`test_lineage_with_max_digest_count_job_values_is_read` has the real size, and failed with that message.
