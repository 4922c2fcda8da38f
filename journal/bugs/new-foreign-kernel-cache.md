# Another user's kernel cache failed every command with kernels

**Found by** a reproduction of a lead of the independent tests.

**How it showed.** With a cache of mode 0700, `train` and `samples` exited with 1: "Permission denied".

**Cause.** `Path.exists` raises that error.

**Fix.** Such an entry counts as absent, and is compiled, as with a read-only cache.

**Test.** `test_kernels_compile_without_access_to_their_cache`, which failed without the fix.
