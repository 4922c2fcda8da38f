# An exclusion was refused if only its own cells showed the notation

**Found by.** The independent test of the fixes to exclusions and input.

**Symptom.** `--exclude-range k=2000-01-01..` refused `30/04/2020` as ambiguous.

**Cause.** A row that is selected in the only notation that can read it gave no evidence. The comparison then had no notation for that same row.

**Fix.** If the remaining rows of a file show nothing, the cells that selected the others decide the notation of the exclusions. Only that cell
counts, and not if another exclusion selects its row in every notation, because the manual lets all other excluded cells be invalid.

**Test.** `test_selected_cells_may_show_the_notation_of_their_exclusion` in `tests/data/test_exclusion_notation.py`.

**Cost.** None.
