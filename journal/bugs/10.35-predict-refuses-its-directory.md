# `predict` refused the directory that it had written with `--scheduler`

**Found by** the independent test of the data pipeline. Exit code 2.

**Cause.** Only a command with `--scheduler` accepted a directory of parts.

**Fix.** `write_single_file` removes such a directory once the new file is written.

**Test.** `test_command_without_a_scheduler_replaces_a_directory`.

**Cost.** A kill between the two steps leaves no output.
