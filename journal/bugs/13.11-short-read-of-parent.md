# A bad sector in one machine's copy of a warm start's parent failed the job

**Found by** the independent test of disk faults. The exit code was 4.

**Cause.** The kernel returns a short read before EIO, and one unbuffered read took that for the end.

**Fix.** It reads until it has all bytes, none, or an error.

**Test.** `test_a_short_read_is_not_a_truncated_file` in tests/storage/checkpoints/test_model_file.py.

**Cost.** None.
