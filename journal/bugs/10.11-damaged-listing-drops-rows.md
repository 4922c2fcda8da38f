# One flipped bit in a listing dropped an object or its end

**Found by** the independent test of the data pipeline. 6,000 of 9,000 records, with exit code 0.

**Cause.** A listing was the only read that nothing confirmed.

**Fix.** `list_objects` lists twice. If the two differ, it takes a third, plus the entries on which the first two agree. Repeating until two agree would never end beside a writer, and a vote of three would miss a file that is replaced by one of another name each time. Each range also compares the total of `Content-Range`.

**Test.** `tests/object_store/test_damaged_listings.py`.

**Cost.** Every listing takes twice the requests and time, or three times beside a writer.
