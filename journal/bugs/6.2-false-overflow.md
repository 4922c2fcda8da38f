# A flipped bit stored a false overflow

**Found by** the independent test of faulty hardware.

**How it showed.** A high bit of a sigmoid entry made a sample overflow. The run stayed failed after every restart.

**Cause.** The leader stored an overflow that one worker had computed.

**Fix.** A worker reports an overflow only from a recomputed step. In any other step it ends the generation, and the leader repeats all steps from the saved one with recomputation. Earlier steps are included because wrong weights can cause a real overflow.

**Test.** `test_false_overflow_is_not_stored` in `tests/faults/test_constant_tables.py`, with the fractions 1 and 0, fails on e7e2432, and passes now. The script `hardware/worker_flip_fails_run_permanently` exits 0.
