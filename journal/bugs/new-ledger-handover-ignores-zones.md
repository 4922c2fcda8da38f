# A handover confirmed the ledger in one zone

**Found by** reading the code, and reproduced between data directories. The manual says that the two confirming machines are in two zones where possible.

**Cause.** `_confirm_history` took the first two machines that had the ledger. Only chunks were placed by zone.

**Fix.** The ledger's receivers are chosen by the same function as the chunks'.

**Test.** `tests/cluster/test_handover_copies.py::test_ledger_goes_to_two_zones`.

**Cost.** One more copy of the ledger if no machine of a second zone has it.
