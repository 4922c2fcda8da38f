# `export` of a fast run ended before a published step

**Found by** the documents; the independent fault test showed a bundle of step 500 after step 504 was read.

**Cause.** A run keeps two saves. After four of them were deleted during the read, the reader took the newest archive.

**Fix.** It takes the archive only if that is not before the step that it first read. Otherwise it asks the leader to pin a save, which the commit records then retain.
The reader renews the pin every 10 s, and it lapses at the first save 60 s later. Without a coordinator to ask, the read fails.

**Tests.** `test_slow_reader_gets_no_step_before_the_one_that_was_saved` and `test_pinned_save_is_retained_until_its_pin_expires`.

**Cost.** The disk space of up to two more saves. A third slow reader fails if both pins are older than its first read.
