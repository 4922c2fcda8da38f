# `rebuild` only names, or misses, some edits in an erased file (no fix exists)

**Found by** the independent tests of the audit tools. It concerns a file with an excluded record, whose hash is lost, and an edit that changes no encoded record, so neither the dataset nor the weights.

**Why no fix exists.** The original is destroyed, and the manual allows any tool to save the file. So exit code 4 is right only if no original at all could have become this file, and the bundle has only hashes of the original.

| Reader version | Two histories with the same file | Result |
|---|---|---|
| 1 to 3 | An ignored cell was `L2` and was edited to `L3`; or it was always `L3`. The bundles differ only in the SHA-256 of the original, which also covers the erased records, so it cannot be computed again | A warning that only the encoded records are proved |
| 4 | `10:30` was edited to `11:30`; or `11:30:00` was converted to it. Both of the column's hashes differ from the file's in either history | A warning that names the column |
| 5 and 6 | `123456789012` was converted to `1.23457E+11`; or `999999999999` was edited to it | A warning that names the column and the range of records |

Some edits leave no trace at all: `123456789012` edited to `123457000000` and then saved by a spreadsheet gives the bytes of the unedited file, for one bundle. So no hash can refuse every such edit and accept the conversion.
tests/audit/test_equal_histories.py shows that, and that an edit beside a conversion changes only three hashes of the destroyed original.

In the last row, the digest differs either way. Refuting the conversion means trying a million originals for each such cell, in all combinations.
A new hash of normalized cells would refuse some edits beside a lossless conversion, but could not close the gap: it must be equal for all that a tool may merge, and whoever edits can write the new value in a lossy form. [Reader version 4 tried that](../cell-hashes.md), and each normalization hid edits without any message.
Refusing every difference would refuse an erasure with a spreadsheet or pandas, after which no original is left.

**Test.** The expected failures in tests/compat/test_frozen_rebuild.py and tests/audit/test_known_audit_issues.py.
