# A parallel replay did not repair a checkpoint of its directory

**Found by** the independent test of the operator's tools: after one flipped bit, `replay` said `complete`, and `report --replay` exited with 4 every time.

**Cause.** Nothing checked the stored states of matched intervals.

**Fix.** A replay on one host hashes them at its start, and runs each interval with a damaged one again. The interval stays matched meanwhile, so `saved_step` does not move back.

At first this hid the damage from the operator, because no runner loaded the snapshot any more. `test_a_damaged_snapshot_restarts_only_its_interval` showed that, and the coordinator now logs it.

**Rejected.** A copy from the bundle is faster, but the state at an `--until-step` between two checkpoints is in no bundle.

**Cost.** Each resumed `replay` reads its stored checkpoints once.

**Test.** `test_a_parallel_replay_repairs_its_checkpoints`.
