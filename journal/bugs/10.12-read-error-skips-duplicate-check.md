# One EIO turned off the check for duplicate files

**Found by** the independent test of the data pipeline. Every row counted twice.

**Cause.** All errors were suppressed, because the scan would name them; it has no transient one.

**Fix.** `suppress_content_errors` suppresses only errors without an errno. The lookups of float16 columns, byte columns and field IDs had the same mistake.

**Test.** `test_failed_read_does_not_skip_the_check_for_duplicates`.

**Cost.** None.
