# A job whose machines were all replaced after its last step ended with exit code 5

**Found by** the test of the unattended command, which kills every machine when the export starts.

**How it showed.** The job retired the machines, recomputed the last step and wrote its bundle. Then it exited with 5, and its backup lacked that step. If the replacements came late, it exited with 5 before they came.

**Cause.** Both the last backup and the export have a limited number of attempts, and spent them while no machine was connected. Nothing gave the backup new ones after the recovery.

**Fix.** The export is not attempted without machines. A recovery gives both their attempts again. The first fix tested `machine_count`, which still counts the last generation after the job's end.

**Test.** `replace_all_machines_during_the_export` in `tests/cluster/coordinator/test_unattended_job.py`.
