# Range ends like `1,000` were compared as text

**Found by.** The independent test of input files.

**Symptom.** `amount=1,000..5,000` excluded 1,629 records instead of 259.

**Cause.** Ends that were neither plain numbers nor ISO dates fell back to the order of text.

**Fix.** Ends are read like cells (see [the design](../exact-exclusions.md)). A text range on numbers or dates is refused. A job on a released dataset
keeps its records, and so its hashes, with a warning.

**Test.** `test_range_ends_are_read_like_cells` and `test_numbers_and_dates_are_never_compared_as_text` in `tests/data/test_exact_exclusions.py`.

**Cost.** A carried range with such date ends must be lifted and given again.
