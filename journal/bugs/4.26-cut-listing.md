# A cut listing dropped input files

**Found by.** The independent test of the connectors.

**Symptom.** 2,000 of 5,000 records, with exit code 0.

**Cause.** boto3 parses status 200 with an empty body as an empty last page.

**Fix.** A handler turns a 200 response without the expected XML element into a server error, which boto3 retries.

**Test.** `test_listing_without_a_body_is_repeated` in `tests/data/test_object_store_responses.py`.

**Cost.** None.
