# A restored store of an earlier release counted as intact

**Found by** the second independent test of the core: a copy of `--store sqlite://FILE` from before the upgrade was restored with its mtime, and the step went from 2033 to 492.

**Cause.** One check noticed the restore, and deleted all markers. The other takes a store that names no marker for restored only if a marker exists.

**Fix.** The first check replaces the markers with a new one.

**Test.** `test_restored_store_of_an_earlier_release_counts_as_old`.

**Cost.** A copied or chowned store of an earlier release needs all voters once, as any other does.
