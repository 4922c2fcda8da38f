# A key with a segment of zeros missed its variant

**Found by.** The independent test of the clients and connectors.

**Symptom.** The excluded `0000-1234567` returned as `00001234567`.

**Cause.** Folding keeps a zero before a separator.

**Fix.** That form is folded again, as a further form. Stored digests stay valid. An ISO day likewise has the form `20200515`, whose exclusion it missed (`tests/data/test_key_readings.py`).

**Test.** `test_variant_does_not_depend_on_the_length_of_the_key` in `tests/data/test_exact_exclusions.py`.
