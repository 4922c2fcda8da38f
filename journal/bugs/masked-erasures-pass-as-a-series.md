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

**The remaining expected failure** has one lost record and a series of 49 rows. Its keys are those of the ordinary week "series after a deletion", apart from the letters and the count, so no rule on keys separates them.
It takes a system that masks erased and new borrowers in one series. A wrong acceptance costs a cold start and a wrong refusal one restatement, which favors refusing. But the same system could
reuse the old counter, which no rule sees either, and a user who knows of a new series would restate the exclusions without finding the one masked record. So that week stays accepted, with its warning.
