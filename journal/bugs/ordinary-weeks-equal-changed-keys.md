# Ordinary weeks were refused as changed keys

**Found by** the campaigns of [unexplained-key-layouts](../unexplained-key-layouts.md) and the independent test of input (KB40). The weeks that have the bytes of a changed export stay refused:
[KB10-KB11-KB40-equal-weeks](KB10-KB11-KB40-equal-weeks.md) has a pair of histories for each. These could be told apart, and are fixed without a new threshold.

**An unchanged file of 100 branches** was refused in every week if one branch had the number of an excluded key. The profile lists only 64 affixes, so that key looked like the excluded one under a new prefix.
A dataset and a job now store the sample entries of the included keys with the digits of an excluded one, as items of kind `companions`, and later weeks skip those.
A value that is new in a later week has no such list, so the input that has its record decides, as it does for variants. A bundle of 20c8de82, unlike [its dataset](new-released-dataset-lacks-companions.md), has none either, and its first week is refused until the exclusions are restated.
A job on an `--allow-unmatched` dataset stores none; the independent test of this fix found that it had made a refused copy acceptable.
Listing more affixes was rejected: it would also accept a loan that moves to a known branch with its number.

**200 counters that pass from 9 to 10** looked rounded. The margin counts keys, but one further number that all branches share is a ninth of the rows.

| Attempt | Result |
|---|---|
| Count distinct numbers if no sampled key was lost and none repeats | Withdrawn. The sample takes all keys with equal digits together, so it had about three of the nine numbers, and rounding an unsampled one passed. `test_rounded_part_of_many_short_counters_is_refused` keeps that case |
| Count them if each exclusion selects all its records, and no round key repeats in a sample by the whole key's hash | Chosen. Rounding in place loses the excluded record, and rounded copies of short counters collide. That sample belongs to one input, so the profile needs no field |

**Keys that end in `01`, just above 2^24,** were refused as rounded, with no example. The expected share of floats had made the earlier share negative; it now counts as 0. A campaign on keys with a point found that.

**A text range on a widened column** was refused like `1k..5k`, because a column counts as numbers while most of its cells are. Ends that start with a letter are now accepted if the column is no feature, and has or had text keys.

**Tests.** `tests/ingest/keys/test_ambiguous_weeks.py`, and `test_odd_keys_above_2_to_the_24_do_not_look_rounded` in `test_changes.py`.

**Cost.** Up to 64 KiB in `exclusions.json` for a column with many affixes, and as much for each of a job's exclusions on it.
