# A Delta deletion vector was ignored without its protocol feature

**Found by** the independent test of table formats. 300 rows, where deltalake's scan gives 260.

**Cause.** `get_add_actions` omits the column unless the protocol lists the feature.

**Fix.** If the log has a vector and lacks the feature, a further commit in the local copy (10.9) adds it. A refusal would also hit a table whose earlier vectors are all removed.

**Test.** `test_deletion_vector_applies_without_its_protocol_feature`.

**Cost.** One column of the checkpoint is read again.
