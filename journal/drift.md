# Comparing new rows with training

## Problem

Counting unknown values missed two broken files. With a bureau score missing in 99% of the rows, the applicants below 620 fell
from 17% to 2%. A share given as a fraction stayed inside the range, and halved the mean score. The counts also refused a later
vintage stored as `202105`, and printed a line for every new employer, so that nobody read them.

## Where the distribution is stored

| Option | Verdict |
|---|---|
| In the manifest | Not built. The same rows would get another dataset hash, and `rebuild` of a released bundle would need a third format |
| Read from the dataset when scoring | Not built. A bundle must score alone, and reasons must not depend on what else a machine has |
| Derived from the levels | Only the fallback. Levels hold no missing share, and format 2 spreads their tails |
| `distributions.json` beside `notation.json`, covered by the bundle hash | Chosen. `prepare` already holds an even sample of 8,192 to 16,384 records |

## What is refused

The first plan was to refuse any large stability index. But one state's file, the declined applicants and a what-if table all have one, and are scored
correctly. So only four differences are refused, and the index is a warning. A constant column is never taken for another unit, for the same reason,
nor are larger values that all stay inside the range, as in a validator's even sweep of a skewed amount.

A unit multiplies the geometric mean, whatever the shape. The bits of a float32 are a piecewise linear logarithm, so their integer sum
gives it without a sample and in any order of the chunks. The limit is a factor of 8, plus four standard errors. A factor of 1.1, as between
two currencies, is not detectable this way, and a segment of very small loans can be refused; `--allow-unknown` accepts it.

The fourth was added after a trial on HMEQ, whose debt ratio is 21% missing. `fillna(-1)` moved the mean probability from 0.133 to 0.071 and
`fillna(999)` to 0.224, with only a warning, because 20% of unknown values are below the limit. A lower limit would refuse a new maximum loan amount. So the
check needs both signs: under a quarter of the expected missing values, and half to twice as many rows with one extreme value or with unknown keys.

A fill value inside the range is a level whose odds rose by about the missing count. It was tried on 120 public tables with missing values (Rdatasets and HMEQ),
split 60 to 40 at random:

| Rule | Segments refused, of 1,405 | Complete cases refused, of 116 | Found of 100 files: mean, median, 0 |
|---|---|---|---|
| The odds doubled | 71 | 1 | 86, 82, 92 |
| Also: the other values and columns are stable | 0 | 1 | 85, 81, 92 |
| Any significant rise, with that condition (chosen) | 0 | 1 | 87, 84, 94 |

No plain holdout was refused. A segment has spikes too, but it also shifts something else. A fill that leaves no significant spike, such as 0 in a count that is mostly 0,
resembles dropping the incomplete rows, and can get only the warning of the stability index.

A real new category in a week without missing values is still refused as a fill value. The two inputs differ only in the key's spelling, like `BIRCH` and `Not given`, so no check of counts
separates them, and a list of words would miss the next fill value.

Calendar time has no stability index, so today's date for "never delinquent" multiplied the mean score by 3.8 without a message. It now has the same checks for fills.
A sparse column that is entirely missing stays a warning: the applicants without a bankruptcy are the same file.

Warnings use Chernoff's bound at 1 in 1,000, so one row is reported only for a value that training practically never had. In
tests/data/test_drift.py, 120 inputs of 1 to 5,000 ordinary rows print nothing.

## Later vintages

A margin above every numeric range would accept 999 for a missing credit score, which was refused before. A column's name says little:
`years_at_job` in months must be refused. So a column counts as calendar time if all its training values fall in 1900 to 2100 as
`YYYY...`, or in 1985 to 2060 as a count since a common epoch. An amount can pass that test by chance. It then loses the stability warning and gains
a margin, and cents for dollars are still refused.
