# With under 30 events, durations in any other unit were accepted

**Found by** the review of the known issues, which claimed a factor of 4 for that case. Days for months passed too, as long as one event fell within the horizon.

**Cause.** Both checks of [KB16](KB16-small-unit-factors.md) needed 30 events.

**Fix.** With fewer, the geometric means are compared with the factor of 4 that the other check has.

The rules were measured on pairs of datasets from five portfolios with 40 to 2,000 records, whose first week has under 25 events. Each cell is the count of refused pairs.

| Second week | Pairs | Before | Factor of 1.5 | Chosen: factor of 4 |
|---|---|---|---|---|
| The same portfolio | 1,826 | 0 | 8 | 0 |
| Twice the follow-up time | 1,942 | 0 | 201 | 0 |
| Half of it | 1,960 | 0 | 483 | 0 |
| A quarter of it | 1,832 | 0 | 251 | 112 |
| Quarters for months | 1,942 | 0 | 1,606 | 21 |
| Weeks for months | 1,638 | 0 | 1,525 | 1,284 |
| Years for months | 1,960 | 0 | 1,938 | 1,913 |
| Days for months | 640 | 0 | 640 | 640 |

The other pairs of 2,000 were refused already, since a dataset had no event within the horizon. The factor of 1.5 failed: it refuses up to a quarter of the weeks of a younger portfolio.

The independent test of this fix found that it refused a file of 500 young loans with 4 events after a whole book. Shorter durations therefore pass if only the later dataset has few events: those are the bytes of a larger unit.
So are young loans that have all ended, which is why nothing was added for under 30 censored records (`test_young_loans_have_the_bytes_of_a_larger_unit`).

**Failed for a parent of 20c8de82,** which stored no mean. Counting the records that end before the horizon instead of the events found 91 of 1,942 weeks whose durations were divided by 30, and refused 61 of 1,450 weeks with a fifth of the risk.
The stored totals count a censored record by a rate that is fitted to the events, so with few events they do not show the follow-up time.

**Test.** `test_another_unit_is_refused_with_few_events` and the four tests after it in `tests/ingest/test_changed_targets.py`.

**Cost.** With few events, a real fourfold change may need `--allow-unknown`. So may a tiny dataset by chance: 29 of 2,000 pairs with 5 records, 3 with 10, and none with 20.
