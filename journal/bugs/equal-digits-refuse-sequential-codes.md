# Ordinary weeks are refused because distinct keys have equal digits

**Found by** the independent test of input, with five weeks of 20 erasures each, as a snapshot, a window, an increment and a panel.

In free text and random codes, a key with the same nine or more digits as an excluded one counted as that key in another form. That holds for random codes, but not for two kinds of keys:

| Keys | Why the digits recur | Refused stories |
|---|---|---|
| ObjectIds, version 1 and sequential GUIDs, counters in base 36 | `...046a` and `...046e` differ only in a letter | 17 of 20 |
| A counter like `2024000269` in each of 100 branches | The profile lists only 64 prefixes, so the keys count as free text | 4 of 4 |

The message was "that contain an excluded key". `--allow-unmatched` covers one dataset, so these users would have had to pass it every week, and lose all other checks.
The earlier campaigns had only random codes, and at most three branches.

Now a key of the column's main frame, which is its width and punctuation, is not compared by its digits if the profile shows either kind. It is another key of an earlier shape, as in any other column. None of the 24 stories is refused,
and a prefix, a hash or a mask still is. The tests are `test_sequential_codes_may_have_the_digits_of_an_excluded_one` and `test_many_branches_may_each_have_a_long_counter`.

Exempting every known frame was simpler, but would miss a renamed branch whose numbers are unique in the whole table: `test_renamed_prefix_among_many_is_refused` keeps that.
Requiring shared digits in the sample for codes too would not do: with a long erasure list, one collision in a few hundred keys already refuses every week, and the sample then has hardly any.

A plain hexadecimal counter with 2,300 keys is still refused once, when letters reach another position, and restating the exclusions ends that. With 22,500 keys or more, it was not.
