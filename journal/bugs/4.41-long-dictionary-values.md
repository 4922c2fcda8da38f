# Long dictionary values gave a traceback

**Found by.** The independent test of large and unusual inputs.

**Symptom.** `ArrowInvalid` for values of 8 kB in 300,000 rows.

**Cause.** Their expansion exceeded 32-bit offsets.

**Fix.** Dictionaries expand with 64-bit offsets. The test checks the type, because the overflow takes over 2 GiB; the original case was rerun and
exits 0.

**Test.** `test_dictionary_expands_with_64_bit_offsets` in `tests/data/test_csv_damage.py`.

**Cost.** The expansion still takes its memory.
