# `api.train(workers=np.int64(1))` was refused

**Found by.** A lead of the independent tests, then reproduced.

**Symptom.** InputError said that it must be an integer.

**Cause.** Only the fields of option objects were converted from NumPy types.

**Fix.** The counts and steps of the API's functions are converted too.

**Test.** `test_counts_and_steps_may_be_numpy_integers` in `tests/audit/test_api_argument_types.py`.

**Cost.** None.
