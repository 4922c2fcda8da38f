# A running job of 0.1.0 was reported as damaged

**Found by** the independent test of the operator's tools. `export` and `evaluate` of such a job, by URL or directory, exited with 4: "the run's preprocessing is missing or damaged". Nothing was damaged.

**Cause.** The records of that release name no package. Readers of files derive it, but a coordinator of that release serves the record unconverted.

**Fix.** A served record with neither a package nor a dataset path gives exit code 2, with the release and the ways to read the run: its backup, or its directory after a stop. Both were tried against the released program.

**Test.** `test_running_coordinator_without_a_package_is_refused_by_its_release`.

**Cost.** None.
