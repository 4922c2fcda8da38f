# An ignored column of amounts could not gain a placeholder

**Found by** the independent test of input. With a carried range on an ignored column, one later `pending` is refused as no number, and with a carried value, 5% of such cells as changed keys. `--missing-value fee=pending` was refused too.

**Cause.** [A later dataset](11.30-later-missing-value-refused.md) could add a missing value only to a feature or a target.

**Fix.** A `--key` or `--ignore` column that is no feature may gain one too, if it is no number or date. The command must name an ignored column by `--ignore`, so that a mistyped name is still refused.
Without the option the refusals stay: a range cannot decide on a text, and new loans with a placeholder have [the bytes of masked copies](KB10-KB11-KB40-equal-weeks.md).

**Test.** `test_later_dataset_may_declare_a_new_text_of_an_ignored_column_as_missing` in `tests/ingest/test_whole_input_decisions.py`.

**Cost.** None.
