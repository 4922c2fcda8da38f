# Closed or full standard streams changed the output and the exit code

**Found by** a lead that an earlier check had seen once; the test reproduced it. A full standard output gave exit code 120, `train --json 2>&-` gave invalid JSON, and `train` exited with 1 if all three streams were closed.

**Cause.** Python flushes the unwritten output again at its exit. It sets a closed stream to `None`, and `print(file=None)` writes to standard output.

**Fix.** The command line opens the null device for a closed stream, flushes standard output itself, and discards what it cannot write after reporting the error.

**Test.** `tests/cli/test_standard_streams.py`.
