# A trap in `decimal.DefaultContext` failed the import of the API

**Found by.** A lead of the independent test of the API.

**Symptom.** `import exactring.api` raised `decimal.Inexact`.

**Cause.** `Context(prec=19)` takes its traps and its rounding from `DefaultContext`. The loss tables used it, and so did the rates of a large batch.

**Fix.** `build_context` sets every field, for those two and for the API's calls.

**Test.** `test_default_decimal_context_changes_no_result`; its case with the trap was seen to fail without the fix.
