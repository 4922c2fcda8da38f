# A machine that ran a quarter of the time was never evicted

**Found by** the independent test at larger sizes.

**How it showed.** One of eight machines was stopped for 150 ms of every 200 ms. It stayed for 120 s, with and without crashes of the others.

**Cause.** There were two. The worker added up only how late its timer fired, which misses the pauses within the timer's interval: it measured 21% instead of 75%. And each generation got a new detector, which needs three windows.

**Fix.** A late timer counts with its whole interval. A detector continues the windows and counts of its predecessor, and judges no links in a window with two generations' ranks.
A shorter interval would measure it too, but adds wake-ups exactly on an overloaded host. The script then saw the eviction after 8 s with crashes, and 11 s without.

**Test.** `test_measured_suspension_is_the_share_of_time_in_short_or_long_pauses[0.15]` in `tests/cluster/test_starved_processes.py` and `test_suspended_machine_is_evicted_although_generations_are_short` in `tests/simulation/test_gray_failures.py` failed before.

**Cost.** A single long pause is overstated by up to one interval, 0.08T.
