# `api.train` failed under the caller's decimal precision

**Found by** the independent test of the numerics.

**How it showed.** A low precision raised InvalidOperation. With `capitals = 0`, a small rate would also be spelled otherwise in the hashed JSON.

**Cause.** Job files were resolved in the thread's decimal context.

**Fix.** Each API function runs in a fixed context.

**Test.** `test_decimal_context_of_the_caller_changes_no_hash` fails on e7e2432, and passes now. The script `numerics/decimal_context_crash` exits 0.
