# A validation error put an input row into the bundle

**Found by** the independent test of the operator's tools. After a malformed row of `--validate`, the bundle's event log and the report had that whole line in plain text.

**Cause.** The event `validation_failed` has the reader's message, which quotes the row, and `export` copied the log unchanged.

**Fix.** What a bundle or a report reads of a run's events has those reasons replaced. That also covers the logs of earlier releases. The coordinator's own log and the status keep the cause.

**Test.** `test_a_bundle_has_no_row_that_a_validation_error_quotes`.

**Cost.** None.
