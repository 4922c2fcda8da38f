# Forced saves left a gap, filled a disk, or ended the spare saves

**Found by** the independent review of [KB44](KB44-recomputation-on-small-disks.md), which has the units, and by the simulations for its fix. All need rolling spare saves, and saves that are forced faster than they are copied.

| How it showed, on 4 machines with R = 3 and copies of 2T | Cause | Fix |
|---|---|---|
| With an interval of 1.4T and room for 5.4 saves, the newest complete spare save was 25.7T old | The leader waited for an incomplete spare save only if it had a predecessor. So it chose the first two in a row, neither was complete in time, and the mode was off for 24T | It waits for the first one too. The age is 5.7T |
| With room for 4.62 saves, a disk was full | The last complete one stayed if 4 + 1/R fit, but its successor has copies too | It stays if 4 + 2/R fit |
| With an interval of 0.8T and copies that became slow later, the spare save was still step 145 at step 706 | Each successor was dropped before it was complete. Its complete predecessor then reset the count of incomplete saves, so the mode never ended | Only the save that was chosen last resets it. The spare save was step 640 |

**Tests.** `test_copies_may_take_two_forced_intervals` and `test_copies_that_become_slow_neither_fill_a_disk_nor_end_the_spare_saves` in `tests/simulation/test_rolling_spare_saves.py`. All four cases failed before.

**Cost.** With room for 4.25 + 1/R to 4.25 + 2/R saves, a save that is forced during a copy now drops the last complete spare save, which leaves a gap until that copy ends.
