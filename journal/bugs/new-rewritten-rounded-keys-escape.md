# Rounded keys escape once another tool has rewritten them (open)

**Found by.** A lead of the independent test of the fixes for rounded keys.

**Symptom.** A spreadsheet rounds the keys, and Spark or pandas saves them again as `5.39961E11` or `539961000000.0`. An excluded key is then silently included.

**Cause.** Those writers are exact, so their texts count as exact.

**Tried.** Refusing short mantissas in Java's form was built and undone: it refused exact amounts like `1.25E8` (`new-round-amounts-refused-as-keys.md`).
The plain form is the text of exact multiples of a million. Refusing by the count of distinct round values was not tried.

**Test.** `test_rounded_keys_that_a_tool_rewrote_are_excluded_or_refused` is expected to fail.
