# SIGTERM to the process group of `train` failed its validation

**Found by** the independent test of the operator's tools. `train --validate` exited with 0, but printed no best step and `the evaluating process ended with code -15`. The step of the stop was not validated. With SIGTERM to `train` alone, or Ctrl-C, it was.

**Cause.** The evaluating process ignored SIGINT only.

**Fix.** It ignores both stop signals. Its coordinator ends it with SIGKILL, as does the kernel if the coordinator dies. A signal during its imports still ends it, before it has any result; the next start evaluates those steps.

**Test.** `test_sigterm_to_the_evaluating_process_fails_no_validation`.

**Cost.** None.
