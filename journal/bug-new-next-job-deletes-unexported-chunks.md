# The next job deleted the chunks of an unexported run

**Found by** the independent fault test: one flipped bit in a machine's ledger, a restart, and then the next job.

**Cause.** The empty history that replaces a damaged one named no job, so no switch moved the chunks to `runs/`.

**Fix.** It keeps the job's settings hash if the disk has chunks. **Cost:** like an undamaged machine, it joins another job only once its own is known to have ended.

**Open.** If `history/state.json` itself is damaged, the job is unknown, and the chunks are still deleted.

**Test.** `tests/cluster/test_damaged_history_binding.py`. The tester's script passes.
