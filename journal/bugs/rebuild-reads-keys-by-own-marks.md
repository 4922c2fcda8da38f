# `rebuild` refused an intact later week of dataset format 3

**Found by** a `rebuild` after each `prepare` of the frozen readers' tests: 1 of 834 gave another dataset hash, and so exit code 4.

**Cause.** With `--preprocessing`, the bundle stands in for its parent, whose notation it extends. That week had stored a text mark for the key `7,125`, but left the key as it was. `rebuild` took the mark for inherited, and wrote `7125`.

**Fix.** A key that follows a stored mark is recorded in `key_marks`. So a second attempt omits the text marks of key columns that are not there. The dataset hash decides.

**Test.** `test_a_mark_that_a_later_week_decided_does_not_change_its_own_keys` in tests/compat/test_frozen_sidecars.py.

**Cost.** One more `prepare` for such a bundle, if the first fails.
