# A Delta table with a widened partition column was refused

**Found by** the independent test of table formats. Widening to a decimal or a timestamp made the version unreadable.

**Cause.** deltalake parses the earlier text strictly in the new type.

**Fix.** A further commit in the local copy (10.9) declares such a column as text, and Arrow casts it.

**Test.** `test_widened_partition_column_is_read`.

**Cost.** A second replay of the log for such a table.
