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

## A new series is no explanation

Five wrong weeks remained, and each fix of a rule had produced new ones. The reason: a file renumbered to `MG1`, `MG2`, ... *is* the input of an ordinary week with a new series and a deletion. No rule about
series can separate equal inputs. What differs is whether an excluded record can be among the new keys at all:

| State | A new shape |
|---|---|
| An exclusion selects fewer records than before, or a value none | Is refused. Only variants, a counter and a random length explain it, because ordinary weeks need those |
| A key column has several rows for each key, as in a panel | Likewise: no count shows that an excluded borrower has no further row |
| Every excluded record was found, and keys are unique | Can only be a duplicate. It passes with a warning if it is a few keys, or a series of under 75% of the earlier keys |

The rules for series, for stray keys and for categories among identifiers no longer apply in the first two states. We did not refuse in the third, since an integer column must be able to widen to text.

The second campaign adds renumbering, blanks, 3 or 8 rows for each key, and changes in a window, in part of a panel and in duplicates. The rules were fitted on its seeds 1 and 2, and these seeds are new.
"Before" is seed 3, after the fix for blank keys. The second campaign was not run on the earlier code.

| Weeks | First campaign, before | First, seed 11 | Second, seed 12 |
|---|---|---|---|
| Wrong records with a new shape | 4 of 3,048 | 4 of 2,948 | 16 of 2,843 |
| Wrong records with an earlier shape | 143 | 146 | 124 |
| Refused snapshots, deletions, windows, panels and increments | 0 of 251 | 0 of 256 | 1 of 378 |
| Refused such weeks in another case, padding or separator | 4 of 234 | 3 of 231 | 9 of 359 |
| Refused first weeks of a new series | 32 of 219 | 134 of 195 | 241 of 309 |

So the first campaign's count did not fall, but its cases are others: three are names that lost a letter, and one is a code cut to the length of the sentinel `UNKNOWN`, which the profile takes for an earlier shape.
Of the 16, all of which print a warning, 15 are duplicates in the third state, and one is a truncated name. Refusing a new length of names would refuse ordinary windows. Of the 124, only 51 print the warning,
since it needs a whole file without an earlier key or a new shape. The refused variants are new random keys in a new layout.

The one refused ordinary week was an older bug. A float32 has every second integer above 2^24, so a counter that passed 16,777,216 looked rounded. The share of round keys now leaves out that expectation.

## A sentinel explains no other key

The profile had only the rows of each layout, so `UNKNOWN` made every code that was cut to seven characters a key of an earlier layout. Rows cannot fix that: a sentinel may have any number of them, and may
vanish in the week in which one cut key appears. So the profile now has 16-bit hashes of the keys of each layout with at most five. While an exclusion is unaccounted for, other keys in such a layout
count as a new layout. One earlier key explains none, and several explain their share of the new keys. A sentinel's rows no longer make the lengths of a column look random, either.
The first version refused one ordinary window of 30 numbered addresses, so a number within the sizes of its counter is now exempt.

Replaced keys of an earlier shape printed only `selects 0 records`, as an ordinary line without the earlier count. Now each loss of a carried exclusion is a warning. That left the changed month of a panel in
one file, which loses nothing, so new keys that number over half of the earlier ones cause a warning too. Neither can be a refusal, since a deletion and a growing table are the same input.

The first campaign, with sentinels in three of four columns, 12% of the changed weeks, and all truncations beside a sentinel. The exemption was fitted on seed 32, and the second warning was added after seed 33 had shown the need.

| Weeks | Seed 32, before | Seed 32, after | Seed 33, after |
|---|---|---|---|
| Wrong records with a new shape | 3 of 1,301 | 0 | 0 of 1,191 |
| Wrong records with an earlier shape | 62 | 62 | 60 |
| Of those, without a warning | 30 | 4 with the first warning alone | 9 with the first warning alone, 0 with both |
| Refused snapshots, deletions, windows, panels and increments | 0 of 470 | 0 | 0 of 465 |

A name that loses a letter still has a length that an ordinary window may have. It is not refused, and the loss of its exclusion is a warning.

## `--allow-unmatched` learns nothing

For a while the option added the new shapes to the profile, so that a new series asked once. But a user who passed it once for changed keys then lost those exclusions in every later week, without a message.
Now only `--lift-exclusion COLUMN` with the restated values replaces the profile. One restated value was rejected as a way out, since it says nothing about the others.

Three other effects outlived the dataset, and were found by reading the code:

| Effect | Fix |
|---|---|
| A column of days became one of instants for good | A time is refused while the profile has only days |
| The sample of matched values ended the stricter check of converted exclusions | `has_unverified_exclusions` refuses each later loss |
| An exclusion in the accepted form, like `LN4108`, missed `4108` when the export went back | The same flag, also after a job's exclusion on that dataset |

## Duplicates under new keys of an earlier shape

A few copies of an excluded borrower's records under the next numbers of the counter, beside the originals, cause no warning. The keys are those of a table that has grown, so only the other cells could tell.

| Option | Result |
|---|---|
| Refuse an included record that equals, in all other columns, one that an exclusion selects in the same input | Unsound. In the UCI table "Default of Credit Card Clients", 70 of 30,000 accounts equal another account in all 24 other columns, the label included. So 1,000 random erasures would be refused with a probability of 90%. The 5,960 loans of HMEQ have no such pair, so the result would depend on the table |
| The same, but only above the rate of equal included records | Not built. One copy among the 2 million erasures of a week is far below that rate, and one column like a load time hides every copy. It also needs a hash of each row and a second pass, since the excluded rows are known only after the scan |
| Warn of any new key | Not built: every week of a growing table would have the warning, which would hide the two that mean something |

So this is the limit that an exclusion selects by key, and no bug that a check could fix. The manual states it once, a test pins it, and `prepare` prints it as a plain line below the carried counts.
Changed keys of a *new* shape that pass remain a known issue, with a warning.

## A new series after an erasure

**Problem.** The rule of "A new series is no explanation" refused 70% of the campaign's first weeks of a new series. An erased borrower is usually deleted upstream, so from the first erasure on, an exclusion always
selects fewer records than it once did, and the only accepting state never returns.

**Idea.** A renumbering does not pick the excluded records alone. It takes included keys out of their layout too, and the sample shows that. So ask what happened to the *other* earlier keys.

**Method.** The first campaign, with more series (in a growing table, a file of new records and a panel) and more changes that resemble them: a renumbering of all rows, one file, a tenth of the rows, the excluded
rows or copies, and changed keys that share their series with new records. Each week ran `prepare` once with `--allow-unmatched`, which gave the oracle's verdict and the inputs of `KeyComparison`. Every option was then
evaluated on those same inputs, in 6 s. Each row below adds to the one above, unless it says "instead". Seed 41:

| A series is accepted although an exclusion lost records, if | Refused series, of 462 | Wrong with a new shape, of 3,063 |
|---|---|---|
| Never (before) | 369 | 116 |
| Keys are unique, and some have an earlier layout | 87 | 427 |
| It has over twice the rows that may be missing | 234 | 185 |
| Instead: no sampled key is missing | 230 | 217 |
| Both | 234 | 128 |
| Or no sampled key is found, as in a file of new records | 202 | 128 |
| **It has a new prefix of letters** (chosen) | 202 | 120 |
| Its numbers are consecutive | 258 | 120 |
| Instead: also in a panel | 166 | 122 |

We expected the count alone to suffice. It passed a renumbered tenth whose series also had new records, and the sample alone passed a series of only the excluded records. The chosen rule has no new threshold.
The panel looks cheap only because the campaign renumbers whole months. A portfolio that moves to new keys in the latest month leaves no key missing and is a realistic event, so a panel still refuses.
After seed 41, a sentinel no longer counts as an earlier key in a file of new records. Seeds 42 and 43 were not used for any choice:

| Weeks | Count | Before | After |
|---|---|---|---|
| Refused series in a snapshot after a deletion | 223 | 219 | 28 |
| The same in a table that also grows | 90 | 88 | 11 |
| Refused series in a file of new records | 100 | 99 | 4 |
| Refused series in an unchanged snapshot | 225 | 28 | 28 |
| Refused series in a rolling window | 230 | 228 | 228 |
| Refused series in a panel | 71 | 70 | 70 |
| Refused weeks without a series, also respelled ones | 586 | 6 | 6 |
| Wrong with a new shape, apart from copies | 5,409 | 1 | 5 |
| Wrong with a new shape, as copies of a tenth of the rows beside their originals | 798 | 256 | 256 |
| Wrong with an earlier shape, which is the limit | 6,207 | 251 | 252 |

The rule for snapshots was [later undone](bugs/masked-erasures-pass-as-a-series.md). The four new wrong weeks mask the excluded and the new records alike (`XXX007`), and leave all others. That is the input of the first row, and it has the warning. The test of such a mask now masks earlier keys,
and its old input is an expected failure. A window with a new series is the input of a renumbered file, so no rule on keys can accept one and refuse the other. Most other refusals are series that contain an excluded number, like `MG7`.

**Deleting rules failed.** On seed 41, each check of `changes.py` was the only one to refuse some changed week: layouts 1,758, a contained value 56, shapes 8, an extended value 6, truncation 4 and rounding 1.
The exception is the respelled sample. It stays, because only it can see `LN` become `ID` under a range, and the campaign excludes only values.
