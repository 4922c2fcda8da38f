# Overlapping handovers put two runs into one directory

**Found by** the independent test of machines' leaves and run switches.

**How it showed.** Two weeks with equal settings reached one receiver at the same time, and the later overwrote the earlier's confirmed ledger.

**Cause.** A new directory had no run id until its history arrived, and matched any run with equal settings.

**Fix.** The machine record has the run id from the directory's creation. A run with an id matches no inactive directory without one, and the receiver compares the ids again under its lock.
A sender that never stored a record has no id. It offers only chunks, which overwrite nothing, and still matches by settings.

**Test.** `test_overlapping_handovers_keep_runs_with_equal_settings_apart` in `tests/cluster/test_handover_release.py` failed before.

**Cost.** One write of the machine record for each new directory.
