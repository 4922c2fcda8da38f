# A store whose 404 has no body was taken for an outage

**Found by.** The stored case of directory markers, after the fix for a gateway's 404. No release had it.

**Symptom.** `prepare s3://loans/prefix` failed.

**Cause.** Only a 404 with the code `NoSuchKey` meant a missing object.

**Fix.** After a 404 without a code, a listing decides. A gateway without a store fails that too.

**Test.** `test_listing_confirms_a_404_without_an_error_code` in `tests/data/test_object_store_responses.py`.

**Cost.** One more request on such a store.
