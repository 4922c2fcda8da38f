# The Slurm script exited 1 for altered data

**Found by** the independent test of the operator's tools.

**How it showed.** The job's exit code was 2.

**Cause.** The coordinator exited before a poll saw `failed`, and the script ignored its status.

**Fix.** The script passes on the coordinator's exit codes 2 to 5.

**Test.** `test_slurm_script_has_the_exit_code_of_a_refused_job` fails on e7e2432, and passes now. The script `slurm_bad_data_exit_code` exits 0.
