# An exclusion by a frame's index made it a feature

**Found by:** the independent test of the audit tools.

**How it showed:** `rebuild` of the unchanged file exited with 4.

**Cause:** An index is read only if an option names it, and every column that is read became a feature. `rebuild`
dropped the option.

**Fix:** `rebuild` reads the exclusions' columns, so stored datasets come out the same. In reader version 4, such an
index is no feature.

**Test:** `test_an_exclusion_by_a_frame_index_rebuilds`, `test_an_exclusion_does_not_make_a_frame_index_a_feature` in
`tests/audit/test_rebuild.py`; seen to fail without the fix.
