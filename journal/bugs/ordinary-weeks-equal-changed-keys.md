# Some ordinary weeks are refused as changed keys

**Found by** the campaigns of [unexplained-key-layouts](../unexplained-key-layouts.md) and the independent test of input. All were reproduced. They stay refused, since each has a twin in which an erased borrower returns.

| Ordinary week | Changed export that the profile cannot tell from it |
|---|---|
| A new series in a rolling window or a panel | A renumbered file, or a portfolio that moves to new keys in the latest month |
| A new branch `AAB-100000` beside the excluded `AAA-100000` | That borrower under a new prefix |
| 100 branches with counters of ten digits, of which under a quarter overlap | A renamed branch. It is 1% of the keys, so its equal digits are fewer than those that overlap anyway. With 8 branches or six digits, overlapping counters passed |
| 200 branches whose counters all pass from 9 to 10 | A part of the keys, rounded. With 50 branches, or from 19 to 20, it passed |
| `0001FA00` after `0001F9FF` | A mask with letters. And `000A33` is the excluded `000033` with a prefix |

The third recurs in every week while such a key is excluded, also for an unchanged file.

**A fix of the rounding check was withdrawn.** Its margin counts keys, but one further number that all branches share is a ninth of the rows. So we widened the margin to two divided by the distinct numbers,
if no sampled key was lost and none repeats. The first campaign (seed 1, 1,392 weeks) gave the same verdict for every week. A second had only such counters, and six kinds of rounding: refused ordinary weeks fell
from 32 to 27 of 132, and no verdict on its 432 changed weeks moved. But one of the five was a rolling window, which does lose keys. The sample takes all keys with equal digits together, so it had about three of the nine numbers,
and "no key was lost" said nothing of the others. Rounding just the rows of an unsampled number then passed, and an erased borrower returned. `test_rounded_part_of_many_short_counters_is_refused` keeps that case.
A second sample by the hash of the whole key would allow the fix, but needs a new field in the profile.

**A text range on a widened column** had another cause, and is fixed. A column counts as numbers while most of its cells are, and `TMP-1..TMP-9` was refused like `1k..5k`, although a job took the same range. Ends that start with a letter
are now accepted if the column is no feature, and an earlier dataset stored its keys as text. In the first week with text it is still refused: ranges are read before the scan, and on a column of only integers,
a mistyped `L100..L200` would be a missed erasure.

**Tests.** `tests/ingest/keys/test_ambiguous_weeks.py`.
