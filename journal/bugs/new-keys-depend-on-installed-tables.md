# Keys depended on the installed Unicode tables and time zone database

**Found by.** A review of the libraries that reader 5 calls.

**Symptom.** With PyArrow 27, excluding U+0264 also excluded U+A7CB, which Unicode 14 lacks. So another installation could select other records. After a revision of a zone's offset,
local midnights in a column of days were no midnights, and `rebuild` gave other keys.

**Cause.** `utf8_upper`, `\p{Ll}`, `\p{Lu}` and `\p{Sc}` use the tables that PyArrow was built with, and `local_timestamp` those of the system.

**Fix.** Upper case is the simple mapping of the characters of Unicode 14, whose hash was the same in Python 3.11, 3.12 and 3.13. Among those characters, PyArrow 27 differs for eight.
Readers 3 and 4 share it. Currency signs and whitespace are listed. A database can only turn a day into a refusal, so `prepare` still uses it, and `rebuild` takes the nearest local midnight.
A pinned database was rejected, because it would refuse right input after each change of law.

**Test.** `test_key_folding.py` and `test_times.py` in `tests/ingest/keys/`. The second simulates the revision.
