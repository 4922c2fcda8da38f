# `init` replaced a file that appeared during its trials

**Found by.** The independent test of the clients and connectors.

**Symptom.** A job file that was written meanwhile was lost, with exit code 0.

**Cause.** The path was checked only before the trials.

**Fix.** The file gets its name by a hard link, which fails if the name exists. In an object store, the check is repeated directly before the upload.

**Test.** `test_job_file_that_appears_during_the_trials_stays` in `tests/cli/test_init_output.py`.

**Cost.** The trials of the refused command are lost.
