# Excluding `7` also excluded the branch `007`

**Found by** the independent test of exclusions and models of commit 20c8de82. 1,000 records were excluded instead of 500, and the column became numeric.

**Cause.** The first scan excludes variants provisionally. The remaining rows gave a numeric feature, which has no distinct variants.

**Fix.** All cells decide whether `007` can be another key. The feature's kind still follows from the included rows. Reading the exclusions with the kind of all cells was rejected: invalid cells of excluded rows could then make a categorical feature's cells invalid dates.

**Test.** `test_exclusion_keeps_the_other_spelling_of_an_inferred_code` in `tests/ingest/test_whole_input_decisions.py`.

**Cost.** Reader version 6.
