# A gateway's static file failed the job

**Found by** the independent test of the fixes to the operator's tools. A JSON maintenance file with an ETag counted as an altered dataset.

**Cause.** Any ETag was taken as proof that the store had answered.

**Fix.** A listing must confirm each response that has neither a request id nor an ETag in the form of S3.

**Test.** `tests/data/test_transient_errors.py::test_a_gateways_static_file_is_an_outage`.
