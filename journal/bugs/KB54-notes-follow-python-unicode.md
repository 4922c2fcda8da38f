# Notes and captions followed Python's Unicode tables

**Found by** a review of the libraries that reader 5 calls. A last line with letters newer than Unicode 14 could be a note in one Python release and a truncated record in another.

**Cause.** `\w`, `\d` and `\b` in the patterns for notes, captions and stray quotes.

**Fix.** They see U+FFFD for each character that Unicode 14 lacks, which gives the result of Python 3.11.

**Not changed.** The installed time zone database can still turn a day into a refusal. It changes no accepted value, and a pinned one would refuse right input after each change of law.

**Test.** `test_notes_and_captions_ignore_the_letters_of_a_later_unicode_version` in `tests/ingest/test_whole_input_decisions.py` shrinks the table of assigned characters. It was not run on a later Python.

**Cost.** None measured.
