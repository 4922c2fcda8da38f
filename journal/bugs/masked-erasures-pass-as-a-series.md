# Erased borrowers return under masked keys, as a new series

**Found by** the independent test of input, in the rule that accepts [a new series after an erasure](../unexplained-key-layouts.md#a-new-series-after-an-erasure).

Some systems erase a borrower by replacing the key, and keep the record. Of 5,000 loans, 100 were excluded, and the next export had them as `ANON00001` to `ANON00100`. `prepare` exited with 0 and a warning, and included all 100.
The rule accepts a series only if it has over twice the rows that the exclusions lost, but it counted 1 lost row in each of these weeks:

| Week | Why the count was too low |
|---|---|
| Last week's erasures are masked, and as many new ones still have their keys | The count was the net change of the selected records, so the new matches offset the losses. That is every week of a steady erasure list |
| This week's erasures are masked already | A new value has no earlier count |
| The records were deleted when their values were given, and return masked | Their count was never above 0 |
| A file of new records has the masked ones | That branch compared no count |

The campaign that chose the rule passed exclusions only in its first week, and at most four values, so it had none of the first three.

Now the count is that of the carried values alone, at least one for each value without a record, plus the new values without one. It applies to both branches. The other layout checks keep the net count,
since a long list of unmatched values says nothing about padding or counters. `test_series_is_refused_if_it_may_be_the_masked_erasures` has the four weeks, and each failed without the fix.

**The cost.** Unmatched values accumulate. So with a long list, the first week of a real series is refused unless it is twice as large as that list, and the exclusions must be restated once.
Counting only last week's values would accept more, but not see an export that switches from deleting to masking all erased borrowers.

**The rule for snapshots was undone.** The review of changed tests found that it still accepted one lost record in a series of 49 rows, which 20c8de82 had refused. That is the input of an ordinary series after a deletion,
but a wrong acceptance costs a cold start, and a wrong refusal one restatement. So an input with earlier keys is refused again: the case "mask that counts from 1" of `test_changed_week_is_refused`.
In the campaign, that rule had accepted 191 of 223 such ordinary weeks. They now need one restatement, and no later week does (`test_series_after_a_deletion_needs_one_restatement`).

**The remaining expected failure** is a file of only new records, which must need no option. Its series passes with a warning if it has over twice the lost rows.
