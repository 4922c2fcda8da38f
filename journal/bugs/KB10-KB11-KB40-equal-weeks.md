# Changed keys with the bytes of an ordinary week

**Found by** the campaigns of [unexplained-key-layouts](../unexplained-key-layouts.md). An erased borrower returns under some new keys (KB10, KB11, the rest of KB13), and some ordinary weeks are refused (KB40).
The weeks that can be told apart are [fixed](ordinary-weeks-equal-changed-keys.md). **The others have no fix.**

**Why no rule can.** `tests/support/ingest/equal_weeks.py` builds pairs of histories from the borrower of each record. Both have the same first week and exclusion, so the same bundle, and their second weeks are equal byte for byte.
In the second history of a pair, the erased borrower has a record under a key that the first week lacked. `prepare` is a function of those bytes, so it either trains on that record or wrongs the ordinary week, by a refusal or by dropping a new borrower.
`tests/ingest/keys/test_equal_weeks.py` checks for each pair that the bytes are equal, which result `prepare` gives, and, as an expected failure, the other history.

The argument needs a key that the first week lacked, and that is no variant of one. It therefore does not excuse the refusal of an unchanged file, or of earlier keys in another spelling.
One such refusal remains: an earlier key with an excluded key's number, among over 64 branches, if the parent is a bundle of 20c8de82, or if the excluded key is new and has no record. The parent has only a sample of its keys,
so first weeks with and without that key give the same profile, and in the second case the key is the excluded loan under another branch.

| Ordinary week | Changed week with its bytes | Result |
|---|---|---|
| One new loan | A copy under the counter's next number | Accepted |
| A deletion upstream and one new loan | A replaced key | Accepted, with a warning |
| A stray key `TMP-1` | A masked copy | The same |
| A new series beside all earlier keys | Renumbered copies | The same |
| A file of new records with a new series | The erased record moved into that series | The same |
| `Eva Bergman` is deleted, and `Eva Berg`, the shortest name so far, is new | Her name was truncated | The same |
| She is deleted, and a longest name is new | She has a married name | The same |
| She is deleted, and `eva.berg@example.com` is new | Her address has changed | The same |
| New, larger amounts in a column of fractions of several sizes | Keys like `100021.01` that were renumbered, or copies of them | Accepted |
| After a bundle of d4ffc713 or earlier: a second branch `MG`, for a sixth of the numbers of `LN` or for all | Copies under `MG` | Accepted |
| After such a bundle: a second series of random keys | Hashed copies | Accepted |
| A deletion upstream and a new series | The erased record moved into that series | Refused |
| A new series in a rolling window | A renumbered file | Refused |
| A new series in a panel | A portfolio that moved to new keys | Refused |
| A new series `MG100000`, ... with the excluded number | Copies with a prefix | Refused |
| Larger amounts, of which one ends in the excluded fraction | Copies of such keys with a numeric prefix | Refused |
| New loans with `pending` in an ignored column of amounts | Masked copies | Refused |
| A new branch's `AAB-100007` beside the excluded `AAA-100007` | A copy under another prefix | Refused |
| One of 100 branches gets the number of a deleted, excluded key | That loan moved to this branch | Refused |
| 200 counters reach 10 while their 7 leaves the window | Each 7 was rounded to 10 | Refused |
| They reach 10 in a panel | A month with rounded keys | Refused |
| A hexadecimal counter reaches `0001FA00` while `0001F000` leaves | A mask put `A` into the oldest keys | Refused |
| A file of only new UUIDs without hyphens | The MD5 of earlier UUIDs | Refused |
| A file of only new random numbers without separators, with others, or with padding | Tokens for earlier keys | Refused |

`prepare` refuses where the changed history needs one systematic change of an export, and accepts where the ordinary week is the usual one.

**Padding and separators.** A campaign respelled 11 kinds of keys, 30, 600 or 3,000 of them, in 7 ways, in all rows or half of them. Its weeks were snapshots, deletions, growth, windows, panels, older records and files of new records.
Of 1,428 weeks, 1,386 were accepted with the right records. The other 42 were refused, and all were files of only new random keys: the last two rows above. No week with an earlier key was refused.

**Attempt.** Only the other cells could tell, and only if none of them has changed. A prototype outside `prepare` refused an included record that equals an excluded one in all other cells, provided that no two included records are equal, which needs no threshold.
On 300 random subsets of each size of the UCI credit card table, with 5% of the accounts erased:

| Accounts | Ordinary inputs refused | Inputs in which an exact copy would be found |
|---|---|---|
| 500 | 0 | 296 |
| 2,000 | 2 | 261 |
| 5,000 | 9 | 133 |
| 10,000 | 3 | 10 |
| 30,000 | 0 | 0 |

So it refuses correct small inputs, and finds nothing in a table of a usual size. It cannot see a replaced key either, since the original is gone, and a hash of the erased record in the bundle would keep what was to be erased. It was not built.
