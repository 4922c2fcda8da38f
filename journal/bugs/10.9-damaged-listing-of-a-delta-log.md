# One damaged listing gave an earlier Delta version

**Found by** the independent test of the data pipeline. Deleted loans returned with exit code 0.

**Cause.** deltalake listed the log with its own client, and the confirming read was pinned to the version of the first.

**Fix.** `delta_copy.py` lists and downloads the log with our client (10.11), and deltalake replays only that local copy. So what is checked is what it reads. Comparing its result with a listing would leave 10.10 and 10.33.

**Test.** `test_damaged_listing_of_a_delta_log_gives_no_earlier_version`. The original script damages only deltalake's requests, of which none is left, so its set-up now fails; the test damages each listing in turn, by a flipped bit and by a gateway page for a later page.

**Cost.** The checkpoint and the later commits need room in `TMPDIR`.
