# The new checks of `rebuild` refused intact bundles, and missed records without rows

**Found by** the independent test of those fixes. Exit code 4 came for `true` excluded from a column of `t` and `f`, and for a date order that only excluded cells of an ignored column showed. A forged lineage could still list excluded records that no file has a row for, or drop `distributions.json`.

**Cause.** `prepare` decides some notations from the excluded cells, and a rebuild only from the included ones. The check looked only at rows.

**Fix.** An excluded row counts as selected if any decimal mark, date order or reading of flag letters selects it. Only the features' notation is compared, and only a contradiction is exit code 4. The files' ranges must cover all records. Other training files in `package.json` than in the lineage first gave a warning ([now exit code 4](forged-lineage-fields.md)).

**Test.** `test_what_only_an_ignored_column_shows_is_no_mismatch` and the two tests around it, in tests/audit/test_unrecorded_input.py.

**Cost.** A lender could also hide the exclusion of a recorded date with day and month swapped.
