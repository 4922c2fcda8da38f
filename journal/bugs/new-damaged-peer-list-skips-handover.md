# A damaged `peers.json` looked like a shutdown

**Found by** a reading of every file of a data directory, for what its damage causes.

**Cause.** An undecodable file counted as an empty list. Without a coordinator, `worker` then logged that no other machine runs, and exited with 0 without a handover.

**Fix.** Such a list is incomplete until a leader sends another, so it never shows a shutdown. The exit code is 5, unless two machines that have sent notices confirm everything.

**Test.** `test_damaged_peer_list_is_no_shutdown`. A real machine exited with 5.

**Cost.** That machine takes 25 s and exits with 5 in a real shutdown too, if no leader has sent a list since the damage.
