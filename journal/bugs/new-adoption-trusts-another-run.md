# An adoption used the evidence of the wrong run

**Found by** the independent test of the cluster record, by reading `adopt_run` and then with real processes.

**Cause.** Three inputs of the rule for an inactive run came from the leader's own run. An adopted head outranks the run's own records,
and its next leader needs only the adopting voters. So one wrong adoption, and the loss of that run's store, moved its step back under one `run_id`.

| Input | How it showed | Fix |
|---|---|---|
| The store. It vouched for every run that shared the voters of the leader's head. | Week 2 reached step 267 without one of three machines. A return to week 1 on that machine needed only a plain `retire`, and adopted week 2 at step 69, which was then published. With two retired machines that returned, 613 became 67. Without the return to week 1, the first case paused. | The exemption is deleted. |
| The restore markers and the records in the machines' states | One of two voters was restored from a file backup. The next job's directory had a new marker, so the old head was adopted. | A machine reports the marker of each run. |
| `--accept-unknown-saves`, which reached only the leader's own head | After the loss of two of four voters, `retire` succeeded with and without the option, but nothing was adopted, and a remaining voter still exited with 6. | The option reaches the adoption, and the status asks for it when it is needed. |

The model check missed the first, because it has no `retire` and no disk faults.

**Options for the store.**

| Option | Verdict |
|---|---|
| Exempt a run only if the head is the leader's own record | My first plan. But the listed run may have been resumed since that record, so the same history with the weeks exchanged fails too. The test has both orders. |
| Also refuse retirements that break a read quorum | Retired machines that return are a read quorum without any. |
| No exemption | Chosen. It is also less code. |

**Cost.** If a voter is lost together with the leader, the next leader adopts nothing until that voter returns or is retired. The current job does not wait.

**Tests.** `tests/cli/test_run_adoption.py`.
