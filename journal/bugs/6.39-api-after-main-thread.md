# The API failed after the main thread had returned

**Found by.** The independent test of the weekly workflow.

**Symptom.** `RuntimeError: cannot schedule new futures after interpreter shutdown`.

**Cause.** `ThreadPoolExecutor` refuses all tasks from then on, although Python still waits for other threads.

**Fix.** `ThreadExecutor` then runs its tasks on threads of its own. It replaces the executors that run in the caller's process. Uploads then use no
threads.

**Test.** `test_api_works_after_the_main_thread_has_returned` in `tests/cli/test_api_after_main_thread.py`.

**Cost.** Such an upload sends one part at a time.
