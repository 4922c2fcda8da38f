# `predict` refused the directory that it had written with `--scheduler`

**Found by** the independent test of the data pipeline. Exit code 2.

**Cause.** Only a command with `--scheduler` accepted a directory of parts.

**Fix.** `write_single_file` replaces such a directory; in a store by one part (`new-single-file-over-a-directory.md`).

**Test.** `test_command_without_a_scheduler_replaces_a_directory`.

**Cost.** On a file system, a kill between two renames leaves the earlier output in `.NAME.replaced`.
