# No spare save was made during a long leave

**Found by** the independent test of machines' leaves and run switches.

**How it showed.** One handover took 75 s, and the loss of the preemptible machines then recomputed from step 0.

**Cause.** Spare saves, stable copies, surplus deletions and the timeout of a round all stopped while any machine was leaving.

**Fix.** Leaving machines are only left out of the receivers. The optional copies of other checkpoints still yield to a notice, but for at most 6T, which further leaves do not extend.

**Test.** `test_long_leave_does_not_prevent_spare_saves` in `tests/simulation/test_manual_bounds.py` failed before.

**Cost.** As for [regular leaves](8.7-leaves-prevent-spare-saves.md).
