# A released model scored its own training file differently

**Found by.** The independent test of the fixes to exclusions and input.

**Symptom.** With `--date-format %m.%d.%Y`, commit e7e2432 trained on `03.01.2020 10:00` as January. The new `predict` read March for that model.

**Cause.** The corrected order followed the reader version of the command, not that of the model.

**Fix.** It follows `follows_date_formats` in `notation.json`. Every `prepare` of reader version 4 sets it, also from released preprocessing, so that
exclusions by date select the right records.

**Test.** `test_model_of_reader_version_3_keeps_its_reading_of_dates` in `tests/data/test_date_formats.py`.

**Cost.** None.
