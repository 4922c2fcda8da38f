# Keys like `CAD-1007` were refused after a dataset of 20c8de82

Both are regressions of [key-kinds](../key-kinds.md), which made such keys text. Readers 4 and 5 stored the amount -1007.

**A warm start refused a restated exclusion.** Found by the second independent test of the key kinds. The bundle has the digest of -1007, and the new dataset or job that of `CAD-1007`.
A `--key`'s new values now also store those earlier rows, as an item of kind `amounts`, which only the warm start reads. It accepts them unless a key that trains has the same amount: the bundle's `USD-1007` also excluded `EUR-1007`, so one of them restates neither.
Putting the rows into the digest table was rejected, since `EUR-1007` would then count as matched by `USD-1007`. A list of over a million values stores none, and needs the bundle as `--preprocessing`.

**A deletion upstream was refused.** Found by the independent test of input. The earlier profile described numbers, so it was dropped, and any loss of an exclusion was refused.
That week now also reads its keys as the earlier reader did, and compares those with the earlier profile.
The same test found that `--allow-unmatched` in that week stored no profile, so later changed keys passed. It now keeps the earlier one.

**Tests.** `test_warm_start_accepts_a_restated_code_of_an_earlier_reader`, `test_warm_start_needs_each_currency_of_an_amount_of_reader_5` and `test_codes_are_compared_with_the_amounts_of_an_earlier_reader` in `tests/ingest/keys/test_equal_selection.py`.

**Cost.** One more profile of the keys in that week. A warm start that would be refused first reads the key file.
