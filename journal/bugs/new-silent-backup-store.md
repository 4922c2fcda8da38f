# A backup store that dropped packets blocked `stop` for minutes

**Found by** the independent test of the cluster. `backup_error` stayed null for 250 s, and `stop` took 392 s.

**Cause.** One attempt made four calls of six requests of 10 s each. A shorter timeout for each call would end the hashing of a large checkpoint.

**Fix.** While an attempt runs, the leader reads the marker's metadata every failure timeout. If that gets no answer for 15 s, the attempt has failed. The same covers a mount that hangs.

**Test.** `tests/cluster/coordinator/test_silent_backup_store.py`.
