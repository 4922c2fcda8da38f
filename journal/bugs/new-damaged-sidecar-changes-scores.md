# A flipped bit in a stored notation changed the scores

**Found by** the independent test of the operator's tools. One bit in a backup's or run's `HASH.notation` turned the decimal comma into a point. The bundle verified, and a probability of 0.9995 became 0.003.

**Cause.** The notation and the distributions are outside the dataset hash, and had no checksum until they were in a bundle.

**Fix.** Each has a checksum file, and a second copy that is named by its hash. A reader survives the damage of any one of the three, and otherwise exits with 4. `status` of a backup reports it.
The hashes are not in the commit record, because two spellings of one dataset may serve one run. Runs of earlier releases get the files at their next start.

**Test.** `tests/cluster/coordinator/test_backup_revisions.py::test_a_damaged_sidecar_is_never_exported`.
