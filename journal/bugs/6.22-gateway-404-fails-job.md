# A gateway's 404 failed the job

**Found by.** The independent test of the connectors.

**Symptom.** After 15 s of `404 page not found`, the job failed with a missing dataset.

**Cause.** Every 404 meant a missing object, and the answer to HEAD has no body that could say more.

**Fix.** Only the store's own error code means that an object is missing. A HEAD that gets 404 is repeated as a GET. A 404 without a code is an outage
for every request.

**Test.** `test_a_gateways_404_is_an_outage` in `tests/data/test_transient_errors.py`.

**Cost.** One more request for each object that is absent.
