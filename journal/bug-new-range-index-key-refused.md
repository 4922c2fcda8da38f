# An option cannot name a pandas RangeIndex (open)

**Found by.** The independent test of the clients and connectors.

**Symptom.** `--key loan_id` finds no such column if it is an index of consecutive integers. Commit e7e2432 does the same.

**Cause.** pandas stores it only in its metadata, and `arrow_reader` builds no column from that.

**Not fixed.** Not attempted, for lack of time.

**Test.** `test_range_index_is_a_key` in `tests/data/test_known_data_frame_issues.py` is expected to fail.
