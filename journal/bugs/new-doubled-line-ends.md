# With CR CR LF, a truncated record passed as a note

**Found by** the independent test of the clients and connectors.

**How it showed.** A file that was cut in `Acme Bank,45,1` was accepted with a warning about text below the table.

**Cause.** A blank line before a short line marks it as a note, and there every line follows one.

**Fix.** In reader version 4, only a larger gap than the smallest between two lines of the block counts.

**Test.** `tests/data/test_doubled_line_ends.py`; seen to fail without the fix.
