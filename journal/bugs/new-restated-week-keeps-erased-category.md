# A deleted borrower kept an embedding row in a week without a key sample

**Found by** the independent test of input. A full snapshot lacked an excluded borrower, who alone had one employer. If that week restated the exclusions, or was the first to compare the column, the employer stayed in the vocabulary, with exit code 0.

**Cause.** Only the sample of earlier keys could show a full snapshot, and those weeks have none.

**Fix.** A restated column is compared with the sample that it had before. An earlier dataset [has its key files](new-earlier-dataset-hides-snapshot.md). Where there is neither, the keys stay with a warning that counts them: a snapshot then has the bytes of a file of as many new loans, whose absent keys must stay.

The first fix took 90% of each vocabulary for a snapshot. The independent test of that fix found that it erased trained rows for a file of new loans, and changed the hashes of reader 5.
It also found that a second key like the region made restated new loans a snapshot, as in 20c8de82; the restated column's own comparison now decides.

**Test.** `tests/ingest/keys/test_deleted_borrowers.py`.

**Cost.** Restated values all count as new. So a restated snapshot erases the keys that no record has, even if no borrower was deleted in that week.
