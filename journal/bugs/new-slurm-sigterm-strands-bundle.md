# SIGTERM during the Slurm script's export left no `bundle`

**Found by** the independent test of the fixes to the operator's tools. No release had it.

**How it showed.** The script exited with 0, and left only `bundle.new-…`.

**Cause.** Its trap ran between the export and the rename.

**Fix.** From the start of the export, the signal no longer ends the script.

**Test.** `test_sigterm_during_the_export_leaves_only_the_bundle`, which failed without the fix.
