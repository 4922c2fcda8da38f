# Unexplained key layouts

**Problem.** [accounted-keys](accounted-keys.md) refused a new shape only if one of several thresholds fired, and its shapes ignored padding and separators. So `LN-0012` as
`LN-00125`, and a UUID as its MD5, trained again with exit code 0. A new campaign showed more: tokens passed as a new series, and multiplied keys as a new block.
One sentinel `999999999999999` made every shorter size a known one, which disabled most of the check.

**Decision.** Reverse the default. The profile stores the layouts of the keys as they are written, and a new layout is refused unless it is explained: as variants of earlier keys, as the
continuation of a counter, as a new series beside earlier layouts, or as a rare key, at the rate of the earlier unique layouts (Good-Turing). These explanations still have thresholds, but
they describe the few ordinary weeks, and not the unbounded set of changes. An unexplained group passes only if it can neither replace the missing keys nor be a changed month of a panel.

A column uses the finest of three levels that does not vary by chance: `AA-9999`, the frame `AA-AAAA`, or the set of character classes.

## Measurements

The campaign has 20 kinds of keys, 30, 600 or 3,000 of them, some with a sentinel, and 21 changes in six parts of the input. It draws 40% of those cases, and calls `prepare` in one process. Its oracle
knows each row's borrower, and whether a wrongly selected or returned key has a shape of the first week. The rules were fitted on seeds 1 and 2. This is seed 3:

| Weeks | Before | After |
|---|---|---|
| Wrong records with a new shape, of 3,048 changed weeks | 478 | 5 |
| Wrong records with an earlier shape, which is the limit | 196 | 143 |
| Refused, of 251 snapshots, deletions, windows, panels and increments | 0 | 0 |
| Refused, of 234 such weeks in another case, padding or separator | 0 | 4 |
| Refused, of 219 first weeks of a new series | 93 | 32 |

Three of the five have blank keys, one is a mask that counts from 1, and one a panel with a prefix on 30 addresses. After this run, blank keys in a column that had none became a refusal
whenever an exclusion loses a record. The four new refusals are new records with random keys in a new layout, such as UUIDs without hyphens, which no evidence tells from hashes.
A file of only 100000 to 100299 after 4100 to 4599 is now refused too: it may be a renumbering.

| Version, on seed 1 | Wrong with a new shape, of 2,972 | Refused new series, of 216 | What it showed |
|---|---|---|---|
| Two levels, after the old rules | 54 | 114 | Free text had no check. Any key that ends in `01` started a counter |
| Three levels, in place of the rules for series | 26 | 62 | Truncated keys passed as a backfill |
| No backfill while keys are lost; a series may have gaps | 14 | 38 | Two increments of numbered addresses were refused, because six affixes share one counter |

The profile of one key takes, in ns of processor time (65,536 keys, three alternating runs on a busy host):

| Keys | Before | After |
|---|---|---|
| Integers | 247, 220, 221 | 255, 316, 286 |
| Padded codes | 243, 204, 232 | 261, 302, 293 |
| UUIDs | 446, 525, 442 | 529, 672, 568 |

## Options that were not built

| Option | Why not |
|---|---|
| A hash sample of the other cells of included records, found again under other keys | It alone would find changes within a shape. But one balance or age that changes weekly hides every record, and the result would depend on how many cells repeat. The ordinary weeks of `keys_and_notations.py` repeat all other cells under new keys. It would also keep a hash of a borrower's record in every bundle after their erasure |
| Refuse every new layout | A counter that passes 9999, and a rolling window with another padding |
| Store the exact first and last number | They are keys, and a bundle discloses none |

## A new series asks once

`--allow-unmatched` added nothing to the profile if a new key contained an excluded one, so `MG7` beside `7` was refused every week. The option states that no key has changed, so the
profile now takes the new keys. The exception is an input as large as a snapshot in which all keys are new in form, or repeat the lost numbers: one use must not end the exclusions of a whole column.
