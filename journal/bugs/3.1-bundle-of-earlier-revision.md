# A bundle of the unedited job gave an edited run wrong hashes

**Found by.** The independent test of the commit protocol.

**Symptom.** A run at step 60, with an added exclusion from step 100, was given a bundle of step 150 of the unedited
job. It published the bundle's steps under the edited job hash, and exited 0.

**Cause.** The leader kept the stored revision, but appended the origin's entries and loaded its checkpoint without
comparing them with that revision.

**Fix.** `commit/revisions.py` compares the given job and ledger with the stored ones before anything is proposed. A
bundle or backup of an earlier revision is refused, unless the run began from an origin and the given ledger is a prefix
of the run's: that is a restart with unchanged arguments. A former follower keeps only the given steps before the first
differing `job_input_hash`. A ledger that skipped an exclusion of its own job, as this bug left them, is not continued
(exit code 4).

**Test.** `test_edited_run_refuses_the_earlier_job_and_its_later_bundle` in `tests/cli/test_job_edits.py`;
`test_origin_of_an_earlier_revision_never_supplies_a_differing_step` in `tests/cluster/control/commit/test_revisions.py`;
`tests/simulation/test_edits.py`.

**Cost.** None measured.
