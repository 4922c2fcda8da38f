# A parallel replay does not repair a checkpoint of its directory

**Open**; no fix was tried. **Found by** the independent test of the operator's tools: after one flipped bit, `replay` says `complete`, and `report --replay` exits with 4.

**Cause.** `open_progress` does not check the stored states of matched intervals.

**Expected failure.** `test_a_parallel_replay_repairs_its_checkpoints`.
