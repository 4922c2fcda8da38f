# `rebuild` exited with 2 for an altered compressed file

**Found by** the independent test of the audit tools. One flipped bit in gzip or Parquet sufficed.

**Cause.** A decoder's OSError counted as a failed read.

**Fix.** Only an error with an errno is one.

**Test.** `test_an_undecodable_source_is_a_mismatch` in tests/audit/test_unrecorded_input.py.

**Cost.** None.
