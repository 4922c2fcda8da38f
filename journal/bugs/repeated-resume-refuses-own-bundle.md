# A repeated `--resume --output` refused the bundle of its edited run

**Found by** the independent test of the operator's tools. The command finished a run that had been edited since its resumption, and exited with 0. Its repetition exited with 2.

**Cause.** The check of `--output` expected the job of the resumed bundle.

**Fix.** If the coordinator's own record says that the run was resumed and has that job among its revisions, the last revision is expected. Any edit of that job would not do, since another run's bundle could then pass. A later independent test repeated the command with an empty `--run-dir`, so the record in `--backup` counts too. With neither record, the edit is unknown, and the bundle is still refused.

**Test.** `tests/cluster/coordinator/test_repeated_resume.py`.

**Cost.** None.
