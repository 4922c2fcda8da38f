# A data frame is refused for an ignored column (open)

**Found by.** The independent test of the clients and connectors.

**Symptom.** `api.prepare` and `Model.predict` refuse a frame whose unused column has integers and strings. Commit e7e2432 does the same.

**Cause.** `sources._convert_to_table` converts all columns before any is selected.

**Not fixed.** Not attempted, for lack of time.

**Test.** `test_ignored_column_may_mix_types` in `tests/data/test_known_data_frame_issues.py` is expected to fail.
