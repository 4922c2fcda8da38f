# Expired credentials failed the job

**Found by.** The independent test at scale.

**Symptom.** While `credential_process` returned expired keys, the job failed for good, and `prepare` printed a traceback.

**Cause.** botocore raises a plain `RuntimeError` there, which nothing translated.

**Fix.** Any exception that passes through botocore's credential code is a `StoreUnavailableError`, so steps wait. That includes malformed output of
the process.

**Test.** `test_invalid_credentials_are_an_outage` in `tests/data/test_transient_errors.py`.

**Cost.** None.
