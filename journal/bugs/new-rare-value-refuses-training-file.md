# A rare value made a model refuse its training file

**Found by.** The independent test of the clients and connectors.

**Symptom.** 12 zeros among 3 million scores were refused as a new sentinel.

**Cause.** The range of training was that of the quantile sample.

**Fix.** `distributions.json` has the minimum and maximum of all included records, which extend that range.

**Test.** `test_value_that_the_quantile_sample_lacks_is_accepted` in `tests/data/test_training_rows.py`.

**Cost.** An outlier widens the range, as it always did in a small dataset.
