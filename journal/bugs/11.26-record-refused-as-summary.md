# A record with the category `Average` was refused as a summary

**Found by** the independent test of input files of commit 20c8de82. `predict` refused one applicant with three grades.

**Cause.** A second row with the first one's amounts counted as their sum.

**Fix.** Such a copy is a record if it has no gap, and its column has words without digits in the other rows. `Total` below the identifier `L1` is still a summary.

**Test.** `test_copy_of_a_record_with_another_category_is_no_summary` in `tests/ingest/test_whole_input_decisions.py`.

**Cost.** The total of a single record is not recognized if its only text column has names.
