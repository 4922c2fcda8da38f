# A maintenance page with status 200 failed the job

**Found by** the independent test of the operator's tools.

**How it showed.** A gateway answered with an HTML page for 20 s, and the job failed because "the data differs". The same answer also counted as a successful PUT or DELETE.

**Cause.** Any response with status 200 was taken for the store's.

**Fix.** A response without any `x-amz-` header is a server error if it is HTML, or is text or JSON without an ETag and a modification time. Requiring an ETag
would not do: a static page has one, and a minimal store has none.

**Test.** `test_maintenance_page_with_status_200_is_an_outage`; seen to fail without the fix.
