# Expired credentials and a gateway's page ended a coordinator

**Found by** the independent test of the clients. During `ExpiredToken`, a restarted coordinator exited with 1. A maintenance page with status 200 made it exit with 2, or failed the job for an altered dataset.

**Cause.** The restart took every refusal as permanent, and every response with status 200 counted as the object.

**Fix.** Only a denial by policy still prevents the restart. A response that is HTML, or has neither an ETag nor a modification time, must agree with a listing, which a gateway cannot produce.

**Tests.** `test_a_gateways_page_with_status_200_is_an_outage` and `test_a_job_is_restored_while_credentials_are_expired` in `tests/data/test_transient_errors.py`.
