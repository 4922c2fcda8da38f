# A hang of all training threads quarantined some machines

**Found by** the independent check of recorded client requests.

**How it showed.** In about one of three hangs of all five machines, one or two were quarantined as blocked.

**Cause.** Heartbeats arrive at different times, so a minority passed the limit first, or cleared it last.

**Fix.** As for disks, a machine counts for the majority from T before the limit, and that verdict lasts for T.

**Test.** `test_a_hang_of_all_training_threads_quarantines_nobody` in `tests/simulation/test_shared_disk_hangs.py` failed before.

**Cost.** After a shared hang, a single one is blamed up to T later.
