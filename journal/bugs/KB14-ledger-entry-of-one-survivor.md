# The only survivor's wrong ledger entry was published

**Found by** reading the checked step, and then planted: one of two machines built an entry with a wrong loss, and the other was killed three steps later. The job finished with a wrong chain hash.

**Cause.** Each worker builds the entry alone, from verified sums. The chain hashes were compared only at the next save, and the restarted machine took the survivor's entries.

**Options.** Distrusting a lone survivor loses all unsaved steps whenever one of two machines exits. Comparing in the next step's summary leaves the last entry unchecked. A barrier after each step adds a round trip.

**Fix.** The roots of the two summary trees are on different machines. Each builds the entry, and its chain hash travels with the result. A worker commits only if both equal its own.

**Test.** `tests/faults/test_wrong_ledger_entries.py`.

**Cost.** A result has 66 more bytes, and leaves its root one entry's construction later. It is part of protocol 7.
