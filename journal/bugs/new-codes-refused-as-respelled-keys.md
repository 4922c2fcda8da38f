# Some codes are refused as respelled keys (open)

**Found by.** Leads of the independent test of the fixes to exclusions.

**Symptom.** `prepare` exits with 2, although an earlier release accepted the file:

| Exclusion | Refused cell |
|---|---|
| `202003` | `20200301`, if the other included cells of its chunk are packed days too |
| `201103` | The code `28-03-11` |
| Any text of an earlier release | The code `1.5E25` |
| A job's `L100..L199`, a week later | `L15`, if `--exclude-rows` had hidden it from the job |

**Cause.** These are the costs of the refusals that replaced silent misses. The cell may be an excluded key in a new spelling, or a respelled key that the range never had.

**Not fixed.** Accepting such cells was the earlier behaviour, and gave wrong records. No narrower rule was tried.

**Test.** `test_code_that_resembles_a_respelled_key_is_accepted` and `test_range_of_a_job_accepts_a_key_that_was_excluded_by_index` are expected to fail.
