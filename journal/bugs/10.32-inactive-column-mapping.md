# A column mapping without its protocol feature made every column null

**Found by** the independent test of table formats. `prepare` said that no feature column was left.

**Cause.** The property was used without the protocol.

**Fix.** Without the feature, a column is read by its name, and only then by its physical name.

**Test.** `test_column_mapping_without_its_protocol_feature_is_ignored`.

**Cost.** None.
