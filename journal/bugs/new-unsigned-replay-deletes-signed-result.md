# An unsigned replay deleted a signed result

**Found by** the independent test of the operator's tools: a signed `replay --until-step 40`, and then a whole one without a key. The manual said that the stored result stays.

**Cause.** A result that gets further replaces the stored one, and a signature must not outlive its result.

**Fix.** The signed pair is first copied to `replay-result.signed.json`. Keeping it as the current result was rejected: it would hide a later `mismatch` or `complete` from `report`.

**Test.** `test_an_unsigned_result_deletes_no_signed_one`.
