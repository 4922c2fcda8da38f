# `--scheduler` needed a permission that the manual does not list

**Found by** the independent test of the data pipeline. Without `s3:DeleteObject`, `prepare` left raw categories in the dataset, and `predict` always failed.

**Cause.** AccessDenied was suppressed, and the commit of `predict` ended with a deletion.

**Fix.** A probe finds the policy. `prepare` then keeps its task objects beside the dataset if it may, and both commands empty theirs and warn. `predict` creates its marker under a part's name, and at last replaces it by a part without rows.

**Test.** `test_policy_without_deletions_leaves_only_empty_objects` and `test_new_output_needs_no_deletion`.

**Cost.** Under that policy, empty objects remain.
