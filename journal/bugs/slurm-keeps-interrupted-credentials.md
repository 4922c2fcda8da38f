# One failed write of the credentials failed every later Slurm submission

**Found by** the independent test of the operator's tools. They ended with `cannot load ca.pem`.

**Cause.** The script skipped `credentials` if the directory existed.

**Fix.** It also runs the command if the authority's file is absent, or the command's marker is present. Always running it would refuse credentials that name further hosts.

**Test.** `test_interrupted_credentials_are_written_again` in tests/cli/test_slurm_example.py.

**Cost.** None.
