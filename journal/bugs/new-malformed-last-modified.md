# A malformed `Last-Modified` header gave a traceback

**Found by** a lead that an earlier check had seen once; the test reproduced it.

**Cause.** The parser of botocore raises `ValueError`, which was not translated.

**Fix.** It counts as an outage of the store, and the message has the value.

**Test.** `tests/data/test_unusual_store_responses.py`.
