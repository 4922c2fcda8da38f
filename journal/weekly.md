# What one week inherits from the last

## Problem

`prepare --preprocessing` copied the quantiles and vocabularies, and nothing else. Found from outside, without an error:

- The weight column was dropped. With downsampled negatives, the mean predicted rate went from 3.5% to 21%.
- An erased borrower's key kept its embedding row (0.88, against 0.05 for an unknown key), and the week after included the records again.
- A new servicer shared the row of unknown keys until the next cold start.
- `plan` did not check a warm start, and `rebuild` needed the erased records' bytes.

## Decisions

**Roles default to the stored ones.** A first version added stored keys to those of `--key`. That changed the hash of a
first-release dataset whose command named one of two keys, so `--key` replaces them.

**Exclusions carry over as digests, outside the dataset hash.** Equal rows must keep equal hashes, and `rebuild` needs only indices.

| Option | Why not |
|---|---|
| Index ranges | Next week's rows have other indices. |
| Read the values from the parent's dataset | It is 160 GB and gets deleted. The bundle must suffice. |
| The values in the bundle | They are erasure requests. |
| A keyed hash | Every `prepare` needs the key, and a lost key silently includes the records. |
| A plain hash (chosen) | A guess can be confirmed. Any file with which `prepare` finds the rows allows that. |

This reverses part of [lineage.md](lineage.md). A range needs its ends, so they are in clear text, unless both are one value. A digest
is the hash of the vocabulary's hash, so an excluded key is found in a vocabulary without its text. A bundle of an earlier release has only
the column; it is refused until the exclusion is repeated or lifted. A job's exclusions carry over too. That at first broke a job
file copied from last week, whose exclusion then matched no record; such an exclusion is now accepted.

**An exclusion also matches a key's folded form.** The exclusion of `7` did not match `00007`, so the borrower returned without a message
when an export began to pad. But `007` and `7` are documented as two keys, and some systems have identifiers that differ only in case.

| Option | Why not |
|---|---|
| Fold in the canonical text | It merges real keys, and changes dataset hashes. |
| Refuse every variant | It refuses a clean file with case-sensitive identifiers, every week. |
| Hash each padding and case of each cell | It needs no new digests, but 20 and more hashes for each key. |
| Keep a variant whenever its file also has the excluded spelling | A cumulative export has old rows with `7` and new ones with `00007`. |
| Decide that once, when the value is given, and store the distinct keys (chosen) | A new key that is a variant by chance is excluded until it is lifted. That costs one borrower's rows, and is printed. |

A job is refused instead, because the same job file must not give other weights. The folded form is upper case, so that usual identifiers need no second hash.
For 3 million padded keys and 50,000 excluded ones, in three alternating runs on a busy host, `prepare` takes 7.1 to 7.9 s of user time instead of 6.0 to 7.4,
and with `--preprocessing` 8.9 to 9.6 s instead of 6.7 to 7.3.

**Erased keys are deleted and new ones appended, and step 0 maps the rows.**

| Option | Why not |
|---|---|
| Reset the row, keep the key | The row for unknown keys trains on, so the two scores drift apart. The key's hash stays. |
| A tombstone line | Tables only grow, and the row must still be reset. |
| Each worker maps by key | It would read both vocabularies: 1.2 GB for the weekly model. |
| The coordinator maps, and the plan has runs of rows (chosen) | The order of kept keys must not change, so each chunk reads one span of the parent. |

`warm_start_hash` stays the hash of step 0, so workers and `verify` check it as before, and the map needs no hash. A job with
unchanged vocabularies keeps its hashes. A job's own exclusions erase no row, because that would change the weights of released job files.

The cost, for 8 million rows with 1.8 million keys and 97,500 excluded identifiers, three alternating runs on a busy host:
`prepare --preprocessing` takes 27 to 31 s of processor time instead of 19 to 21, because both passes now hash the keys.
`plan` takes 7 s for those 31 million parameters.

**`rebuild` trusts the dataset hash.** A blanked file has another file hash, and a blanked CSV row is no record, which shifts all
indices. It tries three readings: rows as they are, bare separators as records, and no row for any excluded record. A file
from which only some excluded records were deleted is refused.

## The schedule of `init --warm-start`

Held-out log loss on 200,000 rows of one generator (10 numeric columns, 3,000 keys), one seed. The parent has 100,000 rows and
0.3215. The new rows have a new servicer. A cold start on all 110,000 gives 0.3147.

| Epochs, dense rate, embedding rate | All 110,000 rows | Only 10,000 new | Only 1,000 new |
|---|---|---|---|
| As the parent | 0.3174 | 0.3205 | 0.3250 |
| A fifth of the epochs | 0.3173 | 0.3218 | |
| Dense rate / 4 | 0.3164 | 0.3194 | 0.3214 |
| Dense rate / 10 | 0.3159 | 0.3194 | 0.3209 |
| Dense rate / 4, an eighth of the batch | | 0.3199 | 0.3232 |
| **Both rates / 4** | 0.3169 | **0.3166** | |
| Both rates / 4, a fifth of the epochs | 0.3206 | 0.3199 | |

The guess that new keys need the full embedding rate was wrong: it mostly overfits the rare ones. The factor applies once, or the
rates would vanish over the weeks. No warm start reached the cold start, and large jobs are not measured.
