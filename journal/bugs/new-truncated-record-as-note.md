# A cut record passed for a note

**Found by.** The independent test of the clients and connectors.

**Symptom.** A file that ended with `Source Verified,400,3` was accepted.

**Cause.** Any short line that starts with a word like `Source` was a note.

**Fix.** In reader version 4, a short last line directly below the records is a record if one of its block starts with the same text. If none does, a
complete file with a note has the same bytes.

**Test.** `test_truncated_record_is_no_note` in `tests/data/test_csv_damage.py`.

**Cost.** None.
