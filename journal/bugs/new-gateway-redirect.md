# A gateway's redirect failed the job

**Found by** the independent test of the fixes to the operator's tools.

**How it showed.** After 60 s of status 302, the job had failed with a RecursionError, and `plan` printed a traceback.

**Cause.** After a redirect without a region, boto3 asks for it with HeadBucket, and does so again when that request is redirected.

**Fix.** Such an answer to HeadBucket is an outage. Changing its status, as for a gateway's page, would not do: the redirector reads the raw response.

**Test.** `test_redirect_without_a_region_is_an_outage`, which failed without the fix.
