# `rebuild` passed a dataset that lacked records without a recorded exclusion

**Found by** the independent test of the audit tools. A lender dropped its defaulted loans, removed that exclusion from the lineage, and passed the signed audit.

**Cause.** `rebuild` took the excluded records from the manifest, and compared only in one direction.

**Fix.** The scan applies the recorded exclusions to the excluded rows, and reports the first that none selects. In a file with its hash that is exit code 4. An erased file has no cells to compare,
so there the lineage's counts must cover its excluded records.

A rebuilt dataset's lineage used to drop `excluded_rows` and `excluded_filters`, and named blanked files like originals. It now keeps both options, and marks such a file `is_substitute`.
A lineage that release 0.2.0 rebuilt equals a forged one of that release without exclusion options, so both get a warning; so does a substitute. Refusing them would break stored bundles.
A day of an instant depends on the time zone database, so the excluded keys are read as a rebuild reads the included ones.
Formats 2 and 3 get only the warning, which is a known issue: their stored exclusions can select fewer cells than the given ones did, so exit code 4 would refuse intact bundles. The fingerprint of a resumed `rebuild` now has the bundle's exclusions.

**Test.** `test_an_unrecorded_exclusion_is_a_mismatch` in tests/audit/test_unrecorded_input.py, for values, ranges and rows.

**Cost.** `rebuild` matches the keys of the excluded rows a second time. Not timed.
