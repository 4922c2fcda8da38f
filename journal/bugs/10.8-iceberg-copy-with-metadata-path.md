# A copy of a table with `write.metadata.path` read the original's files

**Found by** the independent test of table formats. The copy was refused once the original was gone.

**Cause.** Any value of the property made the stored location the root.

**Fix.** `_locate_root` removes the property's path inside the table from the metadata file's directory. A metadata path outside the table still gives the stored location.

**Test.** `test_copy_with_a_metadata_path_reads_its_own_files`.

**Cost.** None.
