# Machines replaced while the job was stopped kept their votes

**Found by** the independent test of faults under load. The restarted coordinator waited for machines that had completed their handover.

**Cause.** An idle run never removed a voter, although the new machines had already become voters.

**Fix.** Votes move if a machine has joined since the last save. Moving them also when most voters leave at once [broke a promise](new-idle-leave-removes-voters.md).

**Test.** `tests/simulation/test_handover.py::test_machines_that_are_replaced_while_the_job_is_stopped_hand_over_their_votes`. The script passes.
