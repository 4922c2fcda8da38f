# An earlier release's exclusion of the day `201012` also excluded December 2010

**Found by.** The independent test of the clients and connectors.

**Symptom.** With `--date-format %d%m%y`, one excluded record became 32 after the upgrade, with a warning about spellings. It was a regression of the packed forms of dates.

**Cause.** That release stored the day as a text, and each date of December 2010 has the form `201012`. The search for distinct keys also lacked the packed forms,
so `2020-03-15` was excluded beside an excluded `202003`.

**Fix.** A date has no month form that another of the column's patterns reads. The search has the packed forms.

**Test.** `test_released_day_of_six_digits_is_no_month` and `test_date_beside_an_excluded_packed_month_is_another_key` in `tests/data/test_respelled_keys.py`.

**Cost.** The search parses the dates of the column; not measured.
