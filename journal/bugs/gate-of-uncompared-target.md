# The promotion gate failed for a target that the champion lacks

**Found by** the independent test of the connectors. `--against CHAMPION --require 'log_loss.high<X'` exited with 4 for any X, in a week with a new target.

**Cause.** A condition without a target was repeated for all targets.

**Fix.** A condition on a difference is repeated for the compared ones.

**Test.** tests/scoring/test_partly_compared_gates.py.

**Cost.** None.
