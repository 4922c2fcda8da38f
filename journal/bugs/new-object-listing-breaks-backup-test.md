# A test of altered memory failed now and then

**Found by** a run of the backup tests on a busy host: the coordinator of `test_an_altered_entry_in_memory_reaches_no_backup_and_no_reader` exited after a `SystemError` in `tupleobject.c`.

**Cause.** The test looked for the leader with `gc.get_objects`, whose list referred to a tuple that a backup thread was still building while it waited for hashes. Python cannot resize such a tuple.

**Fix.** The test records the leader when it is created, and the check of the shards builds no such tuple. The assertions are unchanged.
