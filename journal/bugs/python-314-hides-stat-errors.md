# On Python 3.14 a failed `stat` counted as absence

**Found by** the independent test of the operator's tools, on Python 3.14.8. After one EIO, `report` replaced a file that it had not written, and an intact backup shard was logged as damaged.

**Cause.** From Python 3.14 on, `Path.exists`, `is_file`, `is_dir` and `is_symlink` return False for every error. The source had about 100 such calls.

**Fix.** All use `is_present`, `is_regular_file`, `is_directory` or `is_symbolic_link`, which raise. `tests/test_listings.py` refuses the methods, except on an `S3Path` and where an error only costs a compilation.

**Test.** `test_failed_stat_does_not_make_a_foreign_file_absent`, and that lint test.

**Cost.** A loop of symbolic links is now an error, not an absent file.
