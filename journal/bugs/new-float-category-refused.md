# Fractional categories were refused in a TSV file

**Found by.** The independent test of the data fixes.

**Symptom.** After training on the Parquet floats 1.125 and 2.25, `predict` and `prepare --preprocessing` refused the same rows as TSV. Commit e7e2432 accepted them.

**Cause.** A regression of [the check of undecided categories](new-new-shape-follows-new-file.md): it refused whenever the two readings differed, also if 1125 was unknown.

**Fix.** It refuses only if the reading that it did not assume is a known category, and the column has no cell like `2.25`.

**Test.** `test_float_categories_need_no_mark_in_any_export`.

**Cost.** An unknown 2000 that is written as `2.000`, in a file without fractions, again scores as a known 2. Before a refusal, the column is read once more.
