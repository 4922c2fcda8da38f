# A joiner was quarantined while it stored a long ledger

**Found by** a reproduction of a lead of the independent tests.

**How it showed.** With 990,000 entries (1.1 GB) on an overloaded host, a healthy joiner was quarantined once: "a disk operation makes no progress".

**Cause.** By a reading of the code: the copy from a peer holds the history's lock while it checks and writes the ledger, and recorded no progress. A request of the leader waits for that lock.

**Fix.** Each page of the copy counts as progress.

**Test.** `test_storing_a_copied_ledger_counts_as_progress_of_the_disk`, which failed without the fix. A rerun had no quarantine, but the host had less load.
