# Seven gaps in the rules between stores

**Found by** the independent test of [other-stores.md](../other-stores.md), which refuted the first version of its proof.

| How it showed | Cause | Fix |
|---|---|---|
| A second run began, or step 1500 became 100, beside a listed coordinator that was up without a head | The question used `/v1/revision`, which needs one | `/v1/known-records` answers in every state. A later test showed that 0.2.0 lacks it, so the old route is the fallback |
| A second `--resume` replaced a live resumed run | A resume ignored other coordinators | It yields to one that leads with its voters |
| After a restart without the backup, a leader answered 400 after another had finished; or finished without telling it | Only a takeover compared its options with the record | So does a leader that checks the backup, or lacks proof |
| The first run returned after a resume by 0.2.0 | Those records name no replaced runs | A later step of a resumed run outranks a run that was not resumed |
| The first run returned after a resume by `train` | `train` read no records of the backup | A resume reads them at the start of a term |
| With `--failure-timeout 60`, step 1000 became 213 while the current machines waited at the same URL | Their delay between attempts grew with T, and the leader's wait did not | Both are constants |
| A machine that had joined a finished run blocked the next job | Its promise counted as a sign of this job's run | Not if a previous job with the same settings is known |

**Tests.** `tests/cli/test_other_coordinators.py`, `tests/simulation/test_other_stores.py`, `test_resumed_run_of_an_earlier_release_outranks_the_store_of_the_first`, `test_old_run_does_not_return_after_a_resume_by_train`, `test_waiting_worker_retries_within_a_new_leaders_wait_for_every_timeout`. The last row has only the tester's script.

**Cost.** After a takeover under `--retire-after`, a change of `--backup` needs one `retire`.

**A test that depended on the phase.** The wait moved a simulated start by 0.2 s, and `test_slow_disk_delays_neither_records_nor_saves_but_archives` failed. Its steps then reached the archive at 25, which waits for the slow disk by design, before a second save.
It now has the archive at 50, with the same assertions, and passes with both start times.
Over 40 seeds, the old form also failed on 4 before that change. The new form fails on none, before or after it.
