# SIGTERM right after the export left the workers waiting

**Found by** the independent test of the saved step's fixes.

**How it showed.** A coordinator with `--output --exit-when-done` got SIGTERM after its export. It exited with 0, so nothing repeated it, and its workers never learned of the end.

**Cause.** After a signal, a coordinator leaves the workers to its successor, even if there will be none.

**Fix.** If the bundle and the backup pass their checks after a signal, the command tells the workers as a repetition does. Only a second signal ends that wait.

**Test.** `test_a_signal_after_the_export_leaves_no_worker_waiting`.

**Cost.** That exit takes from half a failure timeout to six.
