# `prepare` failed if standard output could not encode a column name

**Found by.** The independent test of the open leads.

**Symptom.** With the column `amount_€` and a Latin-1 output, it exited with 1 and a traceback, although the dataset was complete.

**Cause.** Python's standard output raises an error for such a character.

**Fix.** Unless that output is UTF-8, every command escapes such characters, as on standard error. The independent test of this fix found such escapes in `--json`, which now writes those of JSON.

**Test.** `tests/cli/test_output_encoding.py`.

**Cost.** None.
