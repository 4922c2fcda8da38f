# An added value counted as a removed exclusion

**Found by** a test of blob collection. A job stores the records of `values = ["C7"]` as ranges. With `"C8"` in the next rows, those ranges grow, and the comparison of
revisions looked for each old range unchanged.

Ranges with one `from_step` and `reason` may now be replaced by a proper superset of their records. Any superset would be too many: the ledger hashes the ranges, so two revisions with equal records
could replace each other. The reverse comparison still refuses added records up to the saved step.

An exclusion of more than a million ranges is a bitmap, whose content the leader does not have. Further values then need their own section.
