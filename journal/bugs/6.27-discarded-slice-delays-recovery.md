# A recovery waited for slices that it discarded

**Found by** the independent test of large jobs.

**How it showed.** With steps of a minute, the next generation started 40 s after a worker's exit.

**Cause.** A slice never looked at the generation's state.

**Fix.** It does before each micro-batch. The script now measures 0.5 s.

**Test.** `tests/step/test_aborted_slice.py` fails on e7e2432, and passes now. The script `scale/discarded_slice_delays_recovery` exits 0.
