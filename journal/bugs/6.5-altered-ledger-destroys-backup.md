# A flipped bit in the leader's ledger reached readers and every backup

**Found by.** The independent test of hardware faults.

**Symptom.** One bit of step 3's hash was flipped in the coordinator. `ledger` showed it, and two backups later none could be resumed.

**Cause.** The entries were checked on arrival, and then served and written from memory.

**Fix.** `LedgerCheck` checks the chain before each read and backup, and the head before each status. A failure ends the term, and the next one loads
the ledger from a disk. A page's CRC replaces its hashing after the first check, and the check yields between pages. Old steps are deleted only after
the new ledger was read back.

**Test.** `test_an_altered_entry_in_memory_reaches_no_backup_and_no_reader` in `tests/cluster/coordinator/test_last_backup.py`.

**Cost.** A term's first read of the whole ledger hashes every entry.
