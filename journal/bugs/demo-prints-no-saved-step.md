# The demo killed its worker "at saved step None"

**Found by** running `scripts/demo`, in four of five runs.

**Cause.** The demo took the first `running` status. Training starts before step 0 is published, and reads wait for the workers' reconnections, so `saved_step` can still be null.

**Fix.** It waits for a status with a saved step.

**Test.** `test_demo_shows_equal_hashes` now requires a number there.

**Cost.** None.
