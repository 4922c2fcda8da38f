# `samples` refused a warm-start job

**Found by** the independent test of the weekly workflow.

**How it showed.** A job with `model.monotonic` and no `numerics_version` exited 2.

**Cause.** `samples` does not read the bundle, and assumed version 1.

**Fix.** It assumes the newest version, which accepts every key. The samples do not depend on it.

**Test.** `test_samples_accepts_the_keys_of_a_warm_start_of_any_version` fails on e7e2432, and passes now. The script `weekly/samples_refuses_warm_start_job` exits 0.
