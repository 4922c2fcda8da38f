# Time was quadratic in a partition's Puffin files

**Found by** the independent test of table formats. With 4,200, `prepare` was ended after 180 s of processor time.

**Cause.** Each data file got all of them.

**Fix.** It gets the one that references it (10.6).

**Test.** `test_data_file_gets_only_the_deletion_vector_that_references_it`.

**Cost.** None.
