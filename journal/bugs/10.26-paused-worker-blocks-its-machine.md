# A paused Dask worker blocked the others of its machine

**Found by** the independent test of the data pipeline. `evaluate` made no progress for over 100 s.

**Cause.** They waited for its `flock` without a timeout.

**Fix.** The holder touches the lock file every second. After 10 s without that, one waiter takes over under the next lock. A plain timeout would make every worker load a large model at once.

**Test.** `test_lock_of_a_silent_worker_is_taken_over`.

**Cost.** A holder that keeps the interpreter lock for 10 s causes a second load.
