# An outage of the bundle's mount ended a parallel replay with exit code 2

**Found by** the independent test of the operator's tools, which removed the bundle's path for 15 s.

**Cause.** The coordinator answered 404 for every checkpoint that it could not read.

**Fix.** It answers 503 while the bundle's `checkpoints/` is absent or gives an error, so the runners wait. **Cost:** they also wait for a deleted bundle.

**Test.** `test_an_absent_bundle_is_an_outage`. The reproduction script passes.
