# A parent directory of mode 0711 blocked commands

**Found by** the independent test of the operator's tools.

**How it showed.** `report --output ~/report.html` exited 2.

**Cause.** The parent of an existing directory was opened for fsync.

**Fix.** That is skipped if the user cannot write the parent, and so cannot have created the directory.

**Test.** `test_existing_directory_needs_no_access_to_its_parent` fails on e7e2432, and passes now. The script `unreadable_parent_blocks_commands` exits 0.
