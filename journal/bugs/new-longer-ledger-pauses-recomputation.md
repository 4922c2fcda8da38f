# A machine with a longer ledger paused a recomputation forever

**Found by.** A rerun of the script of 3.8 on a loaded host.

**Symptom.** All voters were retired, and two former voters returned with the ledger up to steps 7 and 33. The job stayed paused: the second was
"quarantined because its ledger is ahead of the one being recomputed", and one machine cannot save.

**Cause.** The leader chose among the copies of the machines that had answered so far, and never chose again. It also preferred a later job revision
to a longer copy, although its own job file supplies that revision.

**Fix.** A leader that has to recompute the ledger waits one failure timeout for copies, and takes the longest, also if a recomputation has begun.
If the job is paused while a machine is quarantined for this reason, the term ends, and the next one adopts that copy. A running job is left alone,
so that a machine which always connects late cannot restart the recomputation again and again.

**Test.** `tests/simulation/test_lost_ledger.py`. Five of its six cases failed without the fix.

**Cost.** Such a term starts one failure timeout later.
