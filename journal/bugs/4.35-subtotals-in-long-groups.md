# Subtotals of long groups became records

**Found by.** The independent test of the input files.

**Symptom.** After the advised `--footer-rows 1`, two subtotals were read as loans.

**Cause.** The search ended after 32 candidates that were records, and chance means used those up.

**Fix.** The limit now ends only the search for means. A sum exceeds every earlier value, so few records are candidates. Versions 1 to 3 check only a
file's first and last rows, so that the wider search cannot refuse a rebuild.

**Test.** `test_subtotal_of_a_long_group_is_refused` in `tests/data/test_csv_damage.py`.

**Cost.** Every row is compared with the running sums.
