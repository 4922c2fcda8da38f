# An interval's runner retried one coordinator URL without end

**Found by** the independent test of the audit tools. The replay stayed paused after the coordinator had moved.

**Cause.** The agent rotated the URLs, and gave the runner only one.

**Fix.** `IntervalClient` rotates them, for both.

**Test.** `test_a_runner_tries_each_coordinator_url` in tests/replay/test_replay_endings.py.

**Cost.** None.
