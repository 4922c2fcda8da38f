# A zero-filled block dropped rows

**Found by.** The independent test of the input files.

**Symptom.** The two cut records around 4 KiB of zero bytes became one record.

**Cause.** Zero bytes counted as white space or as text. A small file of only zeros passed for an empty one.

**Fix.** Reader version 4 refuses a run of 512 zero bytes, and inside a field any run that is long enough to have replaced a record's separators.
Shorter padding at the end of a field stays accepted.

**Test.** `test_zero_filled_sector_is_refused_at_any_offset` in `tests/data/test_csv_damage.py`.

**Cost.** One more scan of each block.

**Short runs.** The independent test of the fixes to input files asked whether three zero bytes before a record should be refused. In a table of three columns they stay
refused: an append that a power loss cut leaves a run of any length there, and this one may have been a record. With more columns they are accepted
(`test_leading_zero_bytes_are_refused_only_if_they_may_replace_a_record`). Before the header, commit e7e2432 refused them too.
