# A target that a later week added was not constrained

**Found by** the independent test of targets and metrics. `verify` passed.

**Cause.** `init --warm-start` copied the resolved default, a list of the earlier names.

**Fix.** A list that equals the parent's default becomes the new dataset's default. The first version compared only the targets that remained, and the test of the fix found that it then widened a list that the user had chosen.

**Test.** `test_an_added_label_follows_the_default_constraints` in tests/tuning/test_written_targets.py.

**Cost.** None.
