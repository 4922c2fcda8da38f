# `--preprocessing` of format 1 dropped its exclusions

**Found by.** The known issues.

**Symptom.** The next dataset included the erased records, with only a warning.

**Cause.** Format 1 has the indices of excluded records, but no values.

**Fix.** It is refused until `--lift-exclusion '*'` confirms that the command has every exclusion. `--reader-version 1` still repeats an old dataset.

**Test.** `test_format_1_exclusions_without_values_need_one_confirmation` in `tests/data/test_released_exclusions.py`. Two tests of `tests/compatibility/test_release_1.py` now take these upgrade steps.

**Cost.** One more option, once.
