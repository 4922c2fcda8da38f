# An Iceberg manifest that ends in zeros lost its files

**Found by** the independent test of input, as a lead. An uncompressed manifest with zeros from a block on was read without those files.

**Cause.** Its count of files was compared only if its length differed too.

**Fix.** A manifest must end with its sync marker, and have the files that the manifest list counts.

**Test.** `test_manifest_that_is_filled_with_zeros_from_a_block_on_is_refused`.

**Cost.** None.
