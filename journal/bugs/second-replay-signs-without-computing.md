# A second replay signed `complete` without computing a step

**Found by** the independent test of the operator's tools. It had the `--store` of a finished ring replay, a new `--run-dir`, new machines and a dataset of zeros.

**Cause.** [The end of a repeated replay](repeated-ring-replay-never-exits.md) took the store's last step for its own, in any directory.

**Fix.** The directory must have led that replay, followed its leader, or have its result. Any other exits with 2, and names the cause. Asking whether other machines are connected would not do, since they may connect later.
The independent test of this fix found two more paths: following a finished leader that still runs, and adopting the last step from its running machines. So a coordinator now also checks at its first read of the store, before it follows or leads. The next test passed that check with a lower `--until-step`, so any later step counts too.
With another store, those machines still continue the replay that they have computed; the manual says so.
A directory that took part also ends with a mismatch that another leader has stored; a killed leader used to wait for its exited machines then.

**Test.** In tests/cluster/coordinator/test_repeated_ending.py, `test_a_ring_replay_is_repeated_after_its_machines_have_exited`, which expected `complete` for a new directory and now expects it for those three kinds, `test_a_new_directory_cannot_join_a_finished_replay`, and `test_a_ring_replay_repeats_a_mismatch_that_only_its_store_has`.
`test_a_ring_replay_repeats_its_overflow_without_its_result` covers the branch that had no test.

**Cost.** A standby that first starts after the replay's last step exits with 2, also if it replaces a lost directory.
