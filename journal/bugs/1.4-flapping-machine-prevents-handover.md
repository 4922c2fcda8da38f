# A quarantined machine prevented a handover

**Found by** the independent test of a job's lifecycle. Three of five machines left, a fourth was quarantined as flapping, and the job restarted from step 0.

**Cause.** Only usable machines counted as remaining.

**Fix.** Every connected machine counts, and optional quarantines end when a handover needs the machine.

**Test.** `tests/simulation/test_handover.py::test_quarantine_of_a_flapping_machine_ends_if_a_handover_needs_it`. The script passes.
