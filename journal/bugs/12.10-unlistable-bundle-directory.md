# `verify` passed a bundle with a directory that it could not list

**Found by** the independent review of error handling. An extra file went unnoticed.

**Cause.** `rglob` hides PermissionError.

**Fix.** `walk_files`, which raises.

**Test.** `test_an_unlistable_directory_fails_the_verification` in tests/audit/test_shipped_checks.py.

**Cost.** None.
