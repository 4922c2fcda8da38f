# `rebuild` misjudged variants of excluded keys in formats 2 and 3

**Found by** a check of `rebuild` on about 1,900 random datasets of readers 1 to 4 with mixed notations, and the third row by reading the fix.

| How it showed | Cause | Fix |
|---|---|---|
| Exit code 4 for an intact bundle of d4ffc713, whose key column had `false`, `0` and `f` | `prepare` inferred the key's kind while `f` counted as excluded, and then included it | A rebuild takes the kinds from the manifest |
| Exit code 4 for a variant of a range like `AB..AB` of reader 3, beside a carried range | The filters were counted against all stored ranges | With `--preprocessing`, any range may have been such a one |
| A claimed range turned an erasure that never happened into a warning | The allowance for variants covered every record of that column | It covers only cells that no stored value or range selects exactly |

In three more of those datasets, reader 4 kept a cell like `14.500` that an exclusion selects with another of the decimal marks that the dataset records for its column. We tried a warning for those, and kept exit code 4: the excluded borrower may be in the dataset.

**Test.** tests/audit/test_frozen_exclusion_checks.py.

**Cost.** None.
