# Renewed credentials were not read after status 401

**Found by** the independent test of the last fixes to the operator's tools. Every later backup failed.

**Cause.** Only 400, 403 and 404 made the client read the credentials file again.

**Fix.** 401 does too.

**Test.** `tests/data/test_unusual_store_responses.py`. The reproduction script passes.
