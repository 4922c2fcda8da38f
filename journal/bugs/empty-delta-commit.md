# An empty commit file of a Delta table is read as a commit without actions

**Found by** a check of how deltalake reads damaged commit files.

deltalake refuses a commit file that ends inside a line or is filled with NUL bytes, but accepts one of length 0, as the last commit or an earlier one. The rows that it deleted then return,
and those that it added are missing, under the same version number.

`_check_commit_sizes` now refuses such a file by name, at the cost of one more listing of `_delta_log`. Commits up to the last checkpoint are not replayed, so they are not checked.
The test is `test_empty_commit_file_is_refused_unless_a_checkpoint_replaces_it`.

A file that was cut exactly at the end of a line is a valid commit, and is still accepted.
