# A float of 16 digits had another type in CSV than in Parquet

**Found by.** The comparison of CSV and Parquet exports of one table.

**Symptom.** A column of whole floats with a value from 10^15 to 10^16 was categorical in Parquet and in the CSV of DuckDB, pandas and Polars, but numeric in the CSV of PyArrow, which writes `1e+15`.

**Cause.** The rule that an integer of over 15 digits is a code counted written digits.

**Fix.** In reader version 4 the rule holds in both spellings. An integer that ends in seven zeros, such as a cap of 10^15, is an amount unless all values are such.

| Rejected | Why |
|---|---|
| Every round integer of 16 digits is an amount | Account codes that are padded with zeros on the right would silently become numbers |
| Only plain decimals count as fractions | A column in `%.18e` with one such value became categorical, despite its `1.25e+01` |

**Test.** `test_float_of_16_digits_has_one_kind_in_every_spelling`.

**Cost.** Whole amounts like `1.2345678901e+15` become categories with a warning, as in Parquet, unless `--numeric` names the column.
