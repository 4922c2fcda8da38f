# A deleted borrower kept an embedding row in a week without a key sample

**Found by** the independent test of input. A full snapshot lacked an excluded borrower, who alone had one employer. If that week restated the exclusions, or was the first to compare the column, the employer stayed in the vocabulary, with exit code 0.

**Cause.** Only the sample of earlier keys could show a full snapshot, and those weeks have none.

**Fix.** Without any sample, the same two conditions apply to what the parent does have: half of its included records, and 90% of each vocabulary. A vocabulary that lacks more keeps its keys, with a warning.
Keeping the sample of a lifted column was rejected, since restated keys may have another form, and it would not cover the other cases.

**Test.** `tests/ingest/keys/test_deleted_borrowers.py`.

**Cost.** Restated values all count as new. So such a week erases up to a tenth of a vocabulary's keys that no record has, even if no borrower was deleted in it.
