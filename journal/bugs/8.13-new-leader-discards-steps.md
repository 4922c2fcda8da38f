# After a scale-out, the next leader discarded the unsaved steps

**Found by** the independent check of recorded client requests.

**How it showed.** No worker failed, but about 700 steps were computed again.

**Cause.** A generation without a published save could not be adopted, and a joiner's memory was ignored because its ledger began after the known one.

**Fix.** A generation that began without a save is adopted, and a member with the earlier entries supplies them. If it is not adopted, the leader first loads those entries.
A generation starts with a save unless two of its machines have the unpublished entries.

**Test.** `test_next_leader_keeps_the_steps_since_a_scale_out[True]` in `tests/simulation/test_manual_bounds.py` failed before. The simulator has its own worker, so only the original script covers the real worker's report.

**Cost.** That save, once all but one of the earlier members are replaced.
