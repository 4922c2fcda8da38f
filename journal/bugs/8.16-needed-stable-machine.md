# A stable machine was quarantined although only two others remained

**Found by** the independent check of recorded client requests.

**How it showed.** After two pauses of 7 s, it was left out for two minutes. One more loss and a restart of the coordinator then needed `retire`.

**Cause.** The loss was blamed while the machine was absent, and nothing ended that quarantine.

**Fix.** Each pass lifts the quarantines of connected slow or flapping stable machines until three are usable. The first version required their promise, which a quarantined machine is never asked for.

**Test.** `test_flapping_stable_machine_is_used_if_only_two_others_remain` in `tests/simulation/test_manual_bounds.py` failed before.

**Cost.** That machine slows the job, as documented.
