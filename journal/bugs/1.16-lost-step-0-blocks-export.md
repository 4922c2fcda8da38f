# A warm start that lost step 0 could not be exported

**Found by.** The independent test of a run's lifecycle.

**Symptom.** One bit of step 0 was flipped on every machine. `export` failed for good, with the parent intact.

**Cause.** Nothing computed step 0 again, and only the job file knew the parent's path.

**Fix.** The coordinator stores the parent's path and row maps beside the preprocessing files, so backups have them too. `export` and the run
recompute step 0 from them. The first attempt relied on the run alone and failed its test: a reader of a run directory marks no damage, so the next
`train` still listed the chunks.

**Test.** `test_an_export_recomputes_step_0_from_the_parent` in `tests/cluster/test_resumed_runs.py`.

**Cost.** One more file in the run directory of a warm start.
