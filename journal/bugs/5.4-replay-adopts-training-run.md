# A replay adopted the training's run

**Found by:** the independent test of the audit tools.

**How it showed:** `coordinator BUNDLE` with the training's workers and `--store` said `complete` without computing.

**Cause:** The store's record named the run, whatever its settings hash.

**Fix:** A replay keeps its keys under a prefix of its own. Refusing a foreign record would not have sufficed: a replay
could also follow the training's leader, and take its outcome.

**Test:** `test_a_replay_with_the_store_and_workers_of_the_training_computes` in `tests/audit/test_replay_binding.py`;
seen to fail without the fix.

**Cost:** An unfinished replay of an earlier release with `--store` continues as after a lost store.
