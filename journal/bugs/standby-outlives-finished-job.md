# A standby waited for workers that its leader had released

**Found by** the independent test of the operator's tools. SIGTERM reached the leader between its export and the end of its last backup. It released the workers and exited with 0. The standby with `--exit-when-done` then led for good, with all machines missing.

**Cause.** After a signal, and in a repeated command, the workers are released by a server that writes no outcome to the store. A coordinator read `--output` only at its start.

**Fix.** A leader that has not begun an export, and that waits for machines, looks at `--output` once in each failure timeout. If a bundle is there, it ends as a repeated command does. Writing the outcome instead would need the store, which a repetition must not depend on.

**Test.** `test_a_signal_after_the_export_leaves_no_worker_waiting[True]`.

**Cost.** One lookup of `--output` in each failure timeout while the job waits.
