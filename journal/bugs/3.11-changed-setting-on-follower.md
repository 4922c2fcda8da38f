# A changed setting started a new run on a follower

**Found by.** The independent test of the commit protocol.

**Symptom.** With the default etcd name, raising `steps` gave a new run at step 0.

**Cause.** That name is the hash of the settings, so the store was empty, and the directory of a coordinator that had
never led did not name its run.

**Fix.** A follower writes the leader's job to `followed-job.json`. Every coordinator compares its directory's job with
its own before it stands for election.

**Test.** `test_follower_refuses_another_job_and_a_late_edit` in `tests/cli/test_job_edits.py`.

**Cost.** The next job needs a new `--run-dir` on followers too, as the manual says.
