# A job with other exclusions took over the chunks of a handed-over run

**Found by** the independent test of the cluster. After a switch back, the earlier run lacked chunks, and had to recompute them.

**Cause.** Only two receivers got the ledger. On the others, the run's directory had a settings hash and no run id, so any job with those settings could use it.

**Fix.** A machine gets the history of an inactive run before its first chunk of that run.

**Test.** `tests/cluster/test_vote_transfers.py::test_every_receiver_of_a_chunk_knows_its_run`.

**Cost.** More copies of the ledger during a handover.
