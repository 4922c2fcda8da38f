# A portfolio under half of its largest size never counted as a snapshot again

**Found by** the independent test of input. After a run-off of 7% a week for 11 weeks, or a sale of 55%, a borrower who was deleted upstream kept their employer's embedding row, without the warning of the keys that stay.

**Cause.** A snapshot needs half of the most rows of any week, which tells it from one month of a panel.

**Fix.** That count shrinks with the current keys, as a share of the most keys of any week, which reader 6 stores as `max_key_count`. A month of a panel has fewer rows for each key, so it is still no snapshot. A column of few keys, like a broker, keeps the old rule, since any file repeats those.
A file of mostly earlier keys that is no snapshot now gets the warning. Reader 5 repeats its results.

The first fix took the share of all earlier keys. Its independent test found that turnover drives that to 0, so one month of an old panel erased trained rows.

**No fix for the sale.** A week with 45% of the loans is what a sale leaves, or the export of one branch, with the same bytes. Any number of equal weeks may follow in both. After the export, the other branches' categories are trained rows that must stay.

**Test.** The last five of `tests/ingest/keys/test_deleted_borrowers.py`.

**Cost.** Rolling windows and months of a panel get that warning if a new exclusion selects no record.
