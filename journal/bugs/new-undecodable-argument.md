# An argument in another encoding crashed `prepare`

**Found by** the independent test of inputs and connectors. `--exclude-value city=Köln` in a Latin-1 script, or under an ASCII locale, ended with a `UnicodeEncodeError` from PyArrow.

**Cause.** Python keeps undecodable bytes of the command line as surrogates, which are no text.

**Fix.** All commands refuse such an argument with exit code 2, unless it is or contains a path.

**Test.** tests/cli/test_undecodable_arguments.py.

**Cost.** None.
