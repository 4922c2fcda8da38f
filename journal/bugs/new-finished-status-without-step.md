# A finished job answered without its step

**Found by** seed 1979 of the simulator's random histories.

**Cause.** A read that had arrived before the last publication timed out after it, and got `finished` with `saved_step` null. Later reads need no confirmation.

**Fix.** Nor does that one.

**Test.** `test_read_that_expires_after_the_last_publication_gets_the_step`.
