# Retired machines blocked the return of their run

**Found by** the independent test of machines and their runs: they voted in week 2, and so for the adopted week 1, whose leader refused them and waited for their votes.

**Cause.** The refusal at admission hid that the machine also has the disk id of week 2.

**Fix.** A retired disk is probed until the head is known. Its other disk ids then count as retired, and it is refused afterwards. Refusing it in week 2 depends on which machines connect first.

**Test.** `test_retired_machines_that_vote_in_the_next_job_do_not_block_their_run`.

**Cost.** A retired machine exits later while the leader has no head.
