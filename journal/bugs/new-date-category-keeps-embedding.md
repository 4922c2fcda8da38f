# A date category that a job excluded kept its embedding row

**Found by.** The independent test of the clients and connectors.

**Symptom.** A job excluded `"1980-05-11"` of a column that is a key and a category. The next input lacked those rows, and the vocabulary kept the key.

**Cause.** A date's digest is of its seconds, and a vocabulary's hash of its text.

**Fix.** The days from 1900 to 2199 are tried against the digests, and the matches are looked up in the column's date formats, or else the usual ones.
A key in any other spelling still needs its rows in the input, as the manual advises.

**Test.** `test_date_that_a_job_names_loses_its_embedding_row` in `tests/data/test_exact_exclusions.py`.

**Cost.** None.
