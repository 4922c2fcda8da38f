# A detected flip survived the recovery

**Found by** the independent test of faulty hardware.

**How it showed.** With two machines the job failed after eight checks. With three, the machine was blamed twice and excluded for a day.

**Cause.** A recovery renewed the arrays, but not the kernels' code and tables.

**Fix.** The leader restarts the workers of each suspect. A worker that is leaving is not restarted, since its handover would end.

**Test.** `test_flipped_sigmoid_entry_publishes_no_wrong_hash_and_stops_nothing`, which requires exactly one failed check, fails on e7e2432, and passes now. The script `hardware/failed_check_keeps_flipped_bit`, also with `--three-machines` exits 0.

**Changed tests.** Four planted faults occurred once in each process. A restart would now repeat them, so they count across restarts, and still occur exactly once on a machine.
