# `compile` did not replace deleted kernels

**Found by** a reproduction of a lead of the independent tests.

**How it showed.** It exited with 0, and the entry stayed absent.

**Cause.** It trusted the marker of an earlier run.

**Fix.** It looks for every entry.

**Test.** `test_compile_replaces_a_deleted_kernel`, which failed without the fix.

**Cost.** `compile` on a full cache now imports the modules.
