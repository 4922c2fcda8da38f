# The first conversion refused two kinds of unchanged files of d4ffc713

**Found by** the independent test of input, as leads.

**A range like `A.B110..A.B140` beside `A.B12`.** The conversion took reader 4's silence as proof that no key was inside the range only by its spelling. But that reader padded no number after a point. Such a range now gets no such mark.

**An ISO date that excludes a category like `25/05/1980`.** Reader 4 stored it as a text and as a date, which counted as two values, of which one had no record. The date no longer counts.

**Not changed.** A range of e7e2432 with ends like `11.0%` is still refused. That release compared it as text, and so excluded 8.0% too.

**Test.** `tests/ingest/keys/test_unchanged_files.py`.

**Cost.** A later key that is inside such a range only by its spelling is excluded, and not refused.
