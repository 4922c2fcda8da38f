# A replay refused the `--parallel-intervals` with which it began

**Found by** the check of the open leads.

**Symptom.** After `--parallel-intervals 2 --until-step 10`, the same command without `--until-step` exited with 2.

**Cause.** The first command had one interval, so it chose the ring, and a replay keeps its mode.

**Fix.** A new replay with a count above 1 uses intervals if the rest of the bundle has several.

**Test.** `test_a_replay_of_one_interval_continues_with_the_same_option` in tests/audit/test_parallel_replay.py.

**Cost.** That single interval runs on one machine instead of a ring.
