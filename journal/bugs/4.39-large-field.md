# A long field gave a traceback

**Found by.** The independent test of the input files.

**Symptom.** `IndexError` for a field above 131,072 characters.

**Cause.** The `csv` module's limit ended the record's fields silently.

**Fix.** The limit is raised above the size of a block.

**Test.** `test_field_may_exceed_the_default_limit_of_the_csv_module` in `tests/data/test_csv_damage.py`.

**Cost.** That limit is global, so it also rises for a program that uses the API.
