# An Iceberg table with a variant column was refused without a cause

**Found by** the independent test of table formats. The whole message was "1 validation error for TableMetadataWrapper".

**Cause.** pyiceberg lacks the type, and only its error's first line was kept.

**Fix.** The column is declared as nested, so it can be ignored. Any other invalid metadata is named.

**Test.** `test_variant_column_can_be_ignored_and_an_unknown_type_is_named`.

**Cost.** None.
