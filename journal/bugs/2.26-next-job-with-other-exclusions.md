# A next job that differed only in its exclusions was refused

**Found by** the independent test of the operator's tools.

**How it showed.** It was taken for an invalid edit of the finished run.

**Cause.** Runs were recognized by the hash without exclusions.

**Fix.** A finished run accepts no edit. So a coordinator without a record of it, whose job is none of its revisions, treats it as the previous job. For a run that has not finished, the same input is a refused edit after a lost store, and stays refused.

**Test.** `test_job_with_other_exclusions_follows_a_finished_one` fails on e7e2432, and passes now. The script `operations/next_job_with_exclusions_is_refused` exits 0.
