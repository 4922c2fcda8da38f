# `export --step` did not recompute the lost archive of that step

**Found by** the independent test of the operator's tools. With one flipped bit in a backup's best step, `export` recomputed it, and `export --step best` exited with 1.

**Cause.** The selected step is the bundle's head, which was only copied.

**Fix.** A selected step that is an archive is exported like the others. If it cannot be recomputed, no bundle is written.

**Test.** `test_a_lost_archive_of_the_selected_step_is_recomputed`.

**Cost.** None.
