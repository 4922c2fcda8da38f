# One machine's damaged dataset failed the job

**Found by.** The independent test of the core.

**Symptom.** With `--min-workers` at the cluster's size, one altered byte in one copy made the coordinator exit with 2.

**Cause.** An input error was fatal as soon as too few machines remained.

**Fix.** The job pauses then, except under `train`, whose machines share one dataset. The machines with input errors were also counted for the whole
term, so two unrelated ones failed the job. They now count since the last progress.

**Test.** `test_bad_data_on_a_needed_machine_pauses_the_job` in `tests/data/test_transient_errors.py`.

**Cost.** A shared dataset whose bad page only one needed machine reads pauses the job instead of failing it.
