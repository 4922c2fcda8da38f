# An excluded flag missed `t` and `f`

**Found by.** A lead of the independent tests of input files.

**Symptom.** An excluded `true` did not carry over to an export with `t`.

**Cause.** The letters are not among the folded flags, because they are also grades and sexes.

**Fix.** They are further forms of 1 and 0 if the column has nothing but flags. Stored digests stay as they are. The first version also excluded `1` with `T` if one file had both (`test_flag_beside_an_excluded_letter_is_another_key`).

**Test.** `test_excluded_flag_carries_over_to_and_from_t_and_f` and `test_letter_code_is_no_flag` in `tests/data/test_key_variants.py`.

**Cost.** The first such match reads the column once more.
