# A GET from a web page was answered

**Found by:** a reading of the code, and shown by the independent test of the operator's tools.

**How it showed:** HTTP 200 without `Origin`. An invalid gzip body got 500.

**Cause:** A plain GET has no `Origin`, and the decoding error was not handled.

**Fix:** `Sec-Fetch-Site` and `Referer` also identify a page. A body that cannot be decoded gets 400.

**Test:** `test_requests_from_pages_and_broken_bodies_are_refused` in `tests/audit/test_interval_coordinator.py`; seen
to fail without the fix.
