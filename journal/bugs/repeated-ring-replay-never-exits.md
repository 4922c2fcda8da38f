# A repeated ring replay never exited

**Found by** the independent test of the operator's tools.

**How it showed.** `coordinator BUNDLE --exit-when-done` succeeded, and its workers exited. The repeated command stayed `paused` for them without end. So did a coordinator that was restarted after a standby had finished the replay.

**Cause.** A leader publishes nothing without its voters, and only `--output` had a way to end without them.

**Fix.** If a replay's leader has lacked its voters for two failure timeouts, and the control store has the replay's last step, it ends with that. A replay stores only steps that have matched, and none after its last. The result file would not do, since a kill may precede it, and a standby has its own.

A later independent test found the same pause after a mismatch. An overflow is in the record, so it ends the repetition too. A mismatch is not, because other machines may compute that step correctly; it is taken from the directory's result, if that is of this bundle and of the stored step.

With `--validate`, a repetition printed the earlier best step also for other rows (found by reading, in the last independent test of the core). It now [compares the rows](repeated-command-waits-for-outputs.md).

**Test.** `test_a_ring_replay_is_repeated_after_its_machines_have_exited` and `test_a_ring_replay_repeats_its_mismatch_after_its_machines_have_exited`.
