# A directory read showed a step before its publication

**Found by.** The independent test of the commit protocol.

**Symptom.** While the coordinator was paused, `ledger RUN_DIR` printed a step that a later status did not have.

**Cause.** A record that all voters have stored is adopted by the next leader, but the paused one was still alive, and
answered with the step before.

**Fix.** While a coordinator holds its directory's lock, the files give only what the machines have marked as published,
and no head before the last step. The coordinator's own copy is left out too, because it is written before readers are
answered from it.

**Test.** `test_files_show_no_step_that_a_running_coordinator_has_not_published` in
`tests/cluster/test_directory_reader.py`.

**Cost.** While the coordinator runs but does not answer, `ledger` and `export` exit 1 unless they name a step.
