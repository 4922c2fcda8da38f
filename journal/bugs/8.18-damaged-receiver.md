# One flipped bit in a receiver's ledger failed every handover

**Found by** the independent test of disk faults.

**How it showed.** The leaver exited with 6 each time, although its own ledger was intact.

**Cause.** The receiver stored only a newer record.

**Fix.** It rewrites a damaged job or ledger from the sender's. If its own ledger is longer, it keeps the rest, provided that the whole then matches its checksum. Otherwise it renames the history, as a restart would.
Always renaming is simpler, but loses a vote while another one is moving.

**Test.** `test_sender_repairs_a_receivers_history` and `test_inactive_history_with_damage_past_the_senders_is_replaced` in `tests/cluster/test_handover_release.py` failed before.

**Cost.** None.
