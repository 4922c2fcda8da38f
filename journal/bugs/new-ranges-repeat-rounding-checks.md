# Ranges on keys like `123456789.0` tripled the time of `prepare`

**Found by.** The independent test of the fixes for rounded keys and local midnights.

**Symptom.** Ten ranges on 100,000 such keys took 29.3 s of processor time instead of 9.6 s.

**Cause.** Each range converted the whole column to keys, searched it for rounded cells, and searched it for midnights.

**Fix.** The search for exponents needs an `e` among the column's bytes, and that for float32 texts stops if the first 64 cells refute it. Days are recorded once for each column.

**Test.** This bug has none in `tests/`, since a time depends on the host's load. The independent script took 7.4 s, and 7.5 s without those two fixes (one run each, busy host).
