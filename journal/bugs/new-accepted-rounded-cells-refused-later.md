# An unchanged file was refused for rounded keys in its second week

**Found by.** A lead of the independent test of the clients and connectors.

**Symptom.** With `1.6e+07` excluded by an earlier release, a file that also had `1.25e+09` was accepted after the upgrade, and refused a week later.

**Cause.** Only the selected cells were recorded. `1.6e+07` was recorded as an exact long key, and the rounded cells beside it were not.

**Fix.** The rounded cells of all included rows are recorded, so later inputs may have them too.

**Test.** `test_file_with_rounded_cells_beside_an_excluded_one_stays_accepted` in `tests/data/test_respelled_inputs.py`.

**Cost.** Three more patterns for each text of a column with exclusions; not measured.
