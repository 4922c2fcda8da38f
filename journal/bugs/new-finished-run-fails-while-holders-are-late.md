# A finished run failed while its holders were late

**Found by** the independent test of the operator's tools.

**How it showed.** `--data` had the next dataset, and week 1's coordinator, started for an export, exited with 2.

**Cause.** The absent chunks started a recomputation, and bad data on two machines fails a job.

**Fix.** Once the last step is saved, bad data only quarantines a machine, so the run waits for its holders or its dataset. `train` has no absent machines, and still fails.

**What failed.** The first fix passed its test but not the reproduction script: it learned the saved step only from a publication of the new term, and with
machines absent there was none. It now starts from the discovered head, and the test has a case with an absent machine.

**Test.** `test_finished_run_does_not_fail_on_the_next_dataset_while_chunks_are_absent`, which failed without the fix.
