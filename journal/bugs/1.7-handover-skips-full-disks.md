# Draining full disks lost their archives

**Found by** the independent test of faults under load. Both holders were quarantined for full disks, and were released without copies.

**Cause.** The repair used only usable machines as sources.

**Fix.** The leaver sends its chunks itself. The repair also reads from a quarantined machine what no other has.

**Test.** `tests/simulation/test_handover.py::test_full_disks_are_sources`. The script passes.
