# The API could not be imported after the main thread had returned

**Found by.** A lead of the independent test of the API.

**Symptom.** `RuntimeError: can't register atexit after shutdown`.

**Cause.** The first import of `ThreadPoolExecutor` registers an exit handler, which Python then refuses.

**Fix.** `api` imports `background` first. On that error it repeats the import, and runs the handler instead of registering it. The [earlier fix](6.39-api-after-main-thread.md) handles that state.

**Test.** `test_api_is_imported_after_the_main_thread_has_returned`; seen to fail without the fix.

**Cost.** Only that case uses a private function of `threading`.
