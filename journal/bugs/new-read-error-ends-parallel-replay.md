# A read error of the bundle ended a parallel replay with exit code 2

**Found by** the independent test of the operator's tools, which injected `EIO` for 8 s. The message called an intact checkpoint damaged.

**Cause.** [An earlier fix](new-bundle-outage-ends-parallel-replay.md) took only an absent or failing `checkpoints/` directory for an outage. A mount with cached attributes fails only the reads.

**Fix.** The coordinator answers 503 if a read of a manifest or chunk failed, so the runner waits, and the status has the cause. Content that differs from its hash is still an error.
**Cost:** a permanent `EIO` pauses the replay instead of ending it.

**Test.** `test_a_failed_read_of_the_bundle_is_an_outage`.
