# Notes and captions followed Python's Unicode tables

**Found by** a review of the libraries that reader 5 calls. A last line with letters newer than Unicode 14 could be a note in one Python release and a truncated record in another.

**Cause.** `\w`, `\d` and `\b` in the patterns for notes, captions and stray quotes.

**Fix.** They see U+FFFD for each character that Unicode 14 lacks, which gives the result of Python 3.11.

**No fix for the time zones.** The installed database can still turn a day into a refusal. A file has each instant in UTC and the name of its zone, but not the writer's offset. So the midnights of a writer whose database has +02:00 for Berlin
are byte for byte the times 23:00 of the days before, from a writer with +01:00 (`test_midnight_of_another_database_has_the_bytes_of_a_time_of_day`). So the two need different days, and the manual refuses any time in a key of days.
Any database, also a pinned one, is wrong for one of the two. It changes no accepted value.

**Test.** `test_notes_and_captions_ignore_the_letters_of_a_later_unicode_version` in `tests/ingest/test_whole_input_decisions.py` shrinks the table of assigned characters. It was not run on a later Python.

**Cost.** None measured.
