# A store that answers conditions with status 400 took no output

**Found by** the independent test of the fixes to the operator's tools. No release had it.

**How it showed.** `prepare --output s3://…` exited with 1 at its first PUT.

**Cause.** Only status 501 meant that a condition is not supported.

**Fix.** So does the code `NotImplemented` with any status.

**Test.** A new case of `test_single_writer_outlasts_lost_responses_and_unsupported_conditions`, which failed without the fix.
