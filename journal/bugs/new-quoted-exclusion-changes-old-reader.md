# `--reader-version 3` removed the quotes in an exclusion file

**Found by.** The independent test of the last fixes to exclusions.

**Symptom.** With the line `"L7"`, it no longer gave the dataset hash of commit e7e2432.

**Cause.** A regression: the quotes were removed for every reader version.

**Fix.** Only reader version 4 removes them. There, a key that has quotes itself is written as a CSV cell, which is an upgrade step. Excluding both readings was rejected, since every quoted file would warn of unmatched values.

**Test.** `tests/data/test_quoted_exclusion_file.py`.

**Cost.** None.
