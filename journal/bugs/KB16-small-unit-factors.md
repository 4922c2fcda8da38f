# Durations in quarters instead of months were accepted

**Found by** the review of the known issues. It is the rest of KB16 after [11.15](11.15-duration-units.md), whose check needs a factor of 4.

**Cause.** The manifest has only the hazards, and a factor of 3 in those is within what the risk can do.

**Fix.** `distributions.json` now has the counts of events and censored records, and the geometric mean of the durations. Another unit scales that mean and leaves the counts alone, whereas another risk or follow-up time moves the odds of an event at least as far.
So a factor of 1.5 is refused if the odds moved by less than its square root. The first limit was 1.8; the independent test of this fix found that whole half years after whole quarters stay below it.

**No fix for the rest.** Any week with durations `c * t` has the bytes of a week in the old unit whose follow-up is `c` times as long, and whose hazard is `1 / c` times as high. For `c` near 1, as with 5/7 for business days, that is an ordinary change
of a portfolio. So is a younger portfolio, whose odds move too. A parent of 20c8de82 did not store the mean, and without censored records any change of the risk equals a change of the unit; both keep the factor of 4.
So does a dataset with [under 30 events](new-few-events-hide-another-unit.md) or censored records. `test_another_unit_has_the_bytes_of_another_portfolio` builds such weeks.

**Test.** `test_durations_in_another_unit_are_refused` and `test_another_follow_up_time_is_accepted` in `tests/ingest/test_changed_targets.py`.

**Cost.** `prepare` parses the durations twice. A real change of that kind needs `--allow-unknown`.
