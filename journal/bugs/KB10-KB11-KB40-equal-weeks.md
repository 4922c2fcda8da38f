# Changed keys with the bytes of an ordinary week

**Found by** the campaigns of [unexplained-key-layouts](../unexplained-key-layouts.md). An erased borrower returns under a key of an earlier shape or of a small new series (KB10, KB11), and some ordinary first weeks of a series are refused (KB40). **Not fixed.**

**Why no rule can.** `tests/ingest/keys/test_equal_weeks.py` builds pairs of histories from the borrower of each record. Both have the same first week and exclusion, and their second weeks are equal byte for byte. In one the erased borrower has a further record. `prepare` is a function of those bytes, so it is wrong for one of each pair.

| Ordinary week | Changed week with its bytes | Result |
|---|---|---|
| One new loan | A copy under the counter's next number | Accepted |
| A deletion upstream and one new loan | A replaced key | Accepted, with a warning |
| A new series | Renumbered copies | Accepted, with a warning |
| A new series in a rolling window | A renumbered file | Refused |
| A new series in a panel | A portfolio that moved to new keys | Refused |

The pairs do not cover a name or address that changes its length (KB11), nor the refused weeks with another padding or separator (KB40). Those remain open without such a proof, and no new attempt was made.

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
