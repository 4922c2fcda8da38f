# A large input_epsilon wrapped the second moment

**Found by** the independent test of the numerics.

**How it showed.** With `input_epsilon = 1024`, weights of 64 and batch 128, the smallest code was 67,584, and 16 bits of it were stored.

**Cause.** The proof of the bounds omitted this field.

**Fix.** `plan` and the leader of a new run refuse such a job with exit code 3, for every tensor. Clamping would silently train with another epsilon than the job's. The leader makes the check because only it knows that a run is new: stored runs and bundles keep their hashes.

**Test.** `test_new_job_whose_second_moment_would_wrap_is_refused` fails on e7e2432, and passes now. The script `numerics/second_moment_code_wraps` exits 0.

A run and a bundle that e7e2432 wrote for such a job resume and replay in `test_stored_run_with_wrapped_moments_resumes_and_replays`.
