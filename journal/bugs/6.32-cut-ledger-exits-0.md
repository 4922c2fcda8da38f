# A cut `ledger > FILE` exited 0

**Found by** the independent test of the connectors.

**How it showed.** Under PYTHONUNBUFFERED on a full disk, 16 KiB of the ledger were written.

**Cause.** A raw stream returns a short count instead of raising.

**Fix.** Every command wraps a raw standard output in a buffered one. An OSError that reaches the top is printed without a traceback, with exit code 1.

**Test.** `test_cut_ledger_is_an_error_without_buffering` fails on e7e2432, and passes now. The script `connectors/ledger_truncated_with_exit_code_0` exits 0.
