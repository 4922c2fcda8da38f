# A ring's replay had no verdict for a ledger that goes past an overflow

**Found by** the independent test of the audit tools. It exited with 3, without `replay-result.json`.

**Cause.** The leader took the overflow for the job's own failure.

**Fix.** `conclude_replay` makes it a mismatch: a replay computes only steps of the ledger. It also no longer replaces a stored result that it cannot read.

**Test.** `test_an_overflow_on_a_ring_is_a_mismatch` and `test_an_unreadable_result_is_not_replaced` in tests/replay/test_replay_endings.py.

**Cost.** None.
