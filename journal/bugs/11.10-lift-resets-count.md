# A lift turned off the warning of fewer records

**Found by** the independent test of exclusions and models of commit 20c8de82. Six records of another erased loan returned without it.

**Cause.** Any lifted value reset the stored count to 0. The records of a new value hid a loss too.

**Fix.** The scan counts the records that the lifts include again, and only those are subtracted. If a lifted value has no record, its earlier count is unknown: a remaining difference is a warning once, and the count starts again. Storing a count for each value was rejected, since a table has up to 200 million. Only carried values count against the earlier count.

**Test.** `test_lift_subtracts_only_its_own_records` and the two tests after it in `tests/ingest/keys/test_carried_counts.py`.

**Cost.** A week with a lift matches that column's keys twice.
