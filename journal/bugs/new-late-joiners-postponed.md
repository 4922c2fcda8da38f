# Joiners that just missed a large join were postponed

**Found by** an independent reading of the changed tests: `test_many_joiners_are_not_postponed` had been weakened. It was not run on real processes.

**How it showed.** Of 21 machines that joined 99 after a failure, a few connected just after the preparation had begun. They entered after 6.9 s instead of 4 s, at T = 0.5 s; the limit is 90 s.
e7e2432 does the same on 14 of 30 seeds.

**Cause.** They counted as a small join of their own.

**Fix.** Workers that connect during a preparation that is not postponed are counted together with its joiners.

**Rejected.** Adding up all consecutive joins: a steady trickle would never be postponed again.

**Cost.** One more generation change, which a later failure might have saved.

**Tests.** The released test, and `test_joiner_that_misses_the_preparation_of_many_…`. Both fail without the fix.
