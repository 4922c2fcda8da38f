# An edited run of an earlier release accepted any bundle from before the edit

**Found by** the independent test of the fixes to edits and commands. A run begun by e7e2432 was exported and then edited. `train BUNDLE` in its directory exited 0 with the
weights of the edited job, and in a new directory with other weights.

**Cause.** A run may restart with the bundle or backup that it was resumed from. Earlier releases did not record that, and an unknown `is_resumed` counted as true.

**Fix.** It counts as false. The record cannot tell the origin from a later export, so both are refused by name, with exit code 2.

**Test.** `test_edited_run_of_an_earlier_release_refuses_a_bundle_from_before_the_edit` failed without the fix. It replaces an expected failure that required the same
record to accept one bundle and refuse the other.

**Cost.** A run that an earlier release resumed from a bundle or backup, and that was edited, needs the edited job file, or a bundle or backup from after the edit.
