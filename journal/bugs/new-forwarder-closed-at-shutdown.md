# A follower logged a traceback during its shutdown

**Found by** the independent test of the core, once: aiohttp's `RuntimeError` for a closed `ClientSession`. No client saw it, and 12 further SIGTERMs did not repeat it.

**Cause.** A request handler used the `Forwarder` after it was closed. The test calls it in that state; the race itself was not reproduced.

**Fix.** A closed `Forwarder` reports no response, so the follower answers as if the leader were unreachable.

**Test.** `tests/cluster/test_forwarding.py`.
