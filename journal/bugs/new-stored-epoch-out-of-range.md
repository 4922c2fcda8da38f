# A stored epoch of 25 digits stopped every leader

**Found by** a reproduction of a lead of the independent tests.

**How it showed.** Each term ended with an OverflowError.

**Cause.** The bare integer of earlier releases has no checksum, and had no bound.

**Fix.** A value outside 63 bits counts as damaged, and so as lost.

**Test.** `test_epoch_outside_its_range_counts_as_lost`, which failed without the fix.
