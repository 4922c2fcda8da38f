# A renamed peer counted as two receivers

**Found by** the independent test of the core. Without a coordinator, a machine restarted under another name. Another then left with exit code 0, and ten chunks had one copy.

**Cause.** `peers.json` had both names, and both answered.

**Fix.** A listing has the disk id of the machine that answers, and a sender uses each id once. A start notice also replaces an entry with its disk id.

**Test.** `tests/cluster/test_handover_copies.py::test_renamed_peer_counts_once`.
