# `rebuild` refused the unchanged source of a released bundle

**Found by** the independent test of the operator's tools.

**Symptom.** Exit code 2 for datasets from `prepare --preprocessing`: one of 38c67b3 with 15 scores of 9999, and one of e7e2432 with a quarterly column.

**Cause.** The drift check ran with today's rules, against the bundle's own histograms.

**Fix.** A rebuild reports no drift, since the dataset hash checks the rows.

**The same mistake elsewhere.** We collected inputs that `prepare` refuses in tests/data, and gave them to the released programs. 38c67b3 made 352 datasets of them and their parents, and
e7e2432 made 234. `rebuild_dataset`, with a stub for the bundle's job, repeated all. The other new checks of the readers depend on the recorded reader version.

**Test.** `test_a_drift_that_prepare_accepted_is_not_refused` in tests/audit/test_rebuild.py.

**Cost.** None.
