# A parallel replay was `complete`, but its directory lacked the last steps

**Found by** the independent test of the operator's tools. The bundle's object store answered 503 as the last interval ended. `replay` said `complete`, and `report --replay` exited with 4.

**Cause.** To store its history, the coordinator read the bundle's manifests again. It treated only `OSError` as a failure to store, so the outage ended one request, and the
status showed the progress in memory. With an absent mount, the history silently lacked those manifests.

**Fix.** A matched interval's report has that manifest, so the coordinator stores it at once, and needs the bundle only for an earlier release's directory or a damaged copy.
Any failure to store the progress now ends the coordinator without a verdict. **Cost:** none; each manifest is only written earlier.

**Tests.** `test_matched_intervals_are_stored_without_the_bundle` and `test_progress_that_is_not_stored_gives_no_verdict`.
