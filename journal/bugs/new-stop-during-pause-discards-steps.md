# `stop` of a paused job saved nothing

**Found by** the independent test of the core. Three of `--min-workers 4` had 15 s of training in memory, and `stop` exited 0 at step 0.

**Cause.** Any shortage completed a stop at once.

**Fix.** If two machines and one computing worker have a later step in memory, a generation saves it. It computes no step, so `--min-workers` does not apply. SIGTERM does the same.

**Test.** `test_stop_below_min_workers_saves_the_state_in_memory`. The simulator's check of `min_workers` now exempts a generation without steps. **Cost.** One save.
