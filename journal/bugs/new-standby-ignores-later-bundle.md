# A waiting coordinator began a new run beside a later bundle

**Found by** the independent test of the fixes for the saved step: another coordinator finished the job, and two empty machines then reached one that had been waiting.

**Cause.** `--output` was read only at the start of the process.

**Fix.** A leader without a stored record reads both witnesses again once its machines suffice. If it then finds a bundle, it exits with 1, and the repeated command checks that bundle.
The first version waited for that second read without a limit, so a mount that hung after the start kept the job from training. The first read of the term then counted after one failure timeout, which was [wrong too](new-stale-read-begins-second-run.md).

The independent check of clients' records then showed the same with `--min-workers`, where the head precedes the first save by any time. So they are also read before a new run's first publication.

**Test.** `test_waiting_coordinator_begins_no_run_beside_a_later_bundle`. **Cost.** One more read before such a term begins.
