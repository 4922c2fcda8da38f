# A small bundle hung `verify`, or exhausted its memory

**Found by:** the independent test of the audit tools.

**How it showed:** A link to `/dev/zero`, a named pipe, or 40 packed sets of a million ranges.

**Cause:** Contents were read before file types and sizes were checked. The job hash is over the listed ranges, which
were sorted in several copies.

**Fix:** Types are checked when the bundle is opened, and sizes before each read. The model and the checkpoints are
hashed in the read that compares them with the ledger; before, a store could serve other bytes to the second read.
Signature and `--expect` come first. Ranges are merged in windows, and their listed size has a limit, which job files
share. Dataset files get the type check, and those that are read whole a size limit.

**Test:** `test_opening_a_bundle_refuses_other_file_types`, `test_packed_ranges_that_expand_too_far_are_refused`,
`test_the_checked_model_is_the_one_that_the_bundle_hash_names`, `test_a_dataset_file_that_is_a_pipe_is_refused` in
`tests/audit/test_untrusted_files.py`; seen to fail without the fix.

**Rejected:** A limit on the count of ranges alone: the reason is repeated for each range, so one set with a long reason
expands as far. A fixed limit would also refuse honest scattered sets, so it grows with the packed size.

**Cost:** Every command now refuses a bundle of links, not only `verify`. A job with more than about 16 million very
regular ranges in separate exclusions is refused, and so is its bundle if an earlier release wrote one. Scoring hashes
the model file once more, and `export` all files; this was not timed.
