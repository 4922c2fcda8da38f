# An excluded fractional key returned with a numeric prefix or suffix

**Found by** the review of the known issues. Among keys like `100021.01` and `100021.1`, the excluded one returned as `42100021.01`: as a copy in a `--key`, and also in place in an ignored column.

**Cause.** Fractions of several sizes count as amounts, and amounts were not compared at all.

**Fix.** A number of a new size or pattern is refused if it is an excluded fraction with a prefix or a suffix. An excluded whole number does not count, since many amounts contain a 0.

The options were measured on 320 ordinary weeks (growth, windows and new records) of five columns of amounts from the HMEQ table, and on 120 changed weeks (a prefix, a suffix, or no point), half of each with a `--key` and half with an ignored column.

| Rule | Ordinary weeks refused | Changed weeks refused |
|---|---|---|
| Before | 4 | 30 |
| Compare the amounts like any key | 17 | 120 |
| Refuse a new size with the digits of an excluded value | 5 | 114 |

The last rule also takes a first `-0.25` for an excluded 0, so the chosen one is that rule for fractions alone. It was not measured again, and refuses a subset of those weeks.

**No fix for the rest.** Renumbered keys of a larger size have the bytes of larger amounts, and keys that lose their point those of amounts in cents. `4100021.10` for `100021.10` is the number `4100021.1`, which has the size of the earlier keys, and passes too. [The pairs](KB10-KB11-KB40-equal-weeks.md) have the first.

**Test.** `test_longer_number_that_contains_an_excluded_fraction_is_refused` and `test_amounts_may_have_the_digits_of_an_excluded_one` in `tests/ingest/keys/test_changes.py`.

**Cost.** A real amount that is longer than all earlier ones, and starts or ends with an excluded fraction, needs `--allow-unmatched`.
