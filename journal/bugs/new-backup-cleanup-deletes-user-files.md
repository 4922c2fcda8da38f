# The cleanup of a backup deleted the user's files

**Found by** a review of the deletions after the same bug in data directories, and reproduced with `train --backup`. Of nine files that were added to a backup, such as
`checkpoints/step-000000005/notes.txt` and a copy `checkpoints/step-000000005-copy`, the next two backups deleted eight. In an object store, a subdirectory in a step's
directory also made that step count as damaged, so the last backup failed.

**Cause.** Every name that began with `step-N` counted as the backup's, and a step's directory was deleted or checked with all its content.

**Fix.** Each of the three directories has an exact name pattern, and so have the files of a step. A step's directory stays while it has other files, and then does not count as a retained step.

**Cost.** Two more listings for each backup, and one for each directory that stays.

**Tests.** `test_a_cleanup_deletes_only_the_files_of_the_backup` and `test_a_step_with_only_foreign_files_is_not_a_retained_step`.
