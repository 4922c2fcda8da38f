# The metadata file of a failed Iceberg commit is read as the latest (open)

**Found by** the design of the table reader. Uncommitted rows are read, with a warning.

**Cause.** A catalog commits by changing its own pointer, after the file is written.

**Fix.** A failed commit beside a successful one is refused, or superseded by a later one (10.1). **No fix exists** for a lone last file: the directory is byte for byte that of a successful commit. Refusing the directory of every catalog's table would refuse the tables that are read correctly. Naming the catalog's file or `--snapshot` decides.

**Test.** `test_metadata_file_of_a_failed_last_commit_is_not_read`, an expected failure.

**Cost.** None.
