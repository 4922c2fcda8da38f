# A `bundle.json` beside a dataset hid its exclusions

**Found by.** The independent test of clients and connectors.

**Symptom.** The next week excluded none of two erased loans.

**Cause.** Any directory beside such a file counted as part of a bundle.

**Fix.** Only a directory named `preprocessing` does.

**Test.** `test_file_named_like_a_bundle_summary_does_not_hide_the_exclusions` in `tests/data/test_exact_exclusions.py`.

**Cost.** None.
