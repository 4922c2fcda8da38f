# `compile` exited 0 without storing kernels

**Found by** the independent test of the connectors.

**How it showed.** On a full disk it also marked the cache as filled, so no later `compile` repaired it.

**Cause.** Success meant that the compilers had exited.

**Fix.** It means that every kernel's file exists.

**Test.** `test_cache_that_stores_no_kernel_is_not_marked_as_filled` fails on e7e2432, and passes now. The script `connectors/compile_succeeds_without_cache` exits 0.
