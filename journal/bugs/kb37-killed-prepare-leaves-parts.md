# A killed `prepare` leaves its parts in an `s3://` output (open)

**Found by** the review of part names. Parts with plain keys stay until the next commit there.

**Cause.** Tasks upload parts to their final names, and a repetition resumes from them.

**Fix.** None. A killed process, or one without its store, deletes nothing. Another prefix would only move the keys, and cost a copy of the dataset; encrypting them would need a second pass. The task objects, which have raw categories, are now encrypted (10.20).

**Test.** `test_killed_command_leaves_no_part`, an expected failure.

**Cost.** None.
