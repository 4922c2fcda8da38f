# No backup of a job with many tensors was readable

**Found by.** The rerun of the independent test at scale for oversized messages, whose set-up failed.

**How it showed.** With 16,000 tables, every backup failed with "differs from what was written".

**Cause.** The reader allowed 64 KiB for each ledger entry, and these had 176 kB.

**Fix.** The limit is that of a bundle, 1 MiB.

**Test.** `test_ledger_of_16000_tensors_is_read_back`.
