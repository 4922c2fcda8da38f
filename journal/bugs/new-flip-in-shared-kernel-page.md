# A flipped bit in a kernel's table survived the worker's restart

**Found by** the independent test of the operator's tools. It flipped a bit in a worker and in its supervisor, which had the same physical page. Every restarted worker inherited it, and the job failed after eight checks.

**Cause.** Workers are forks. All earlier injections wrote through `/proc/PID/mem`, which first copies the page, and so missed this. In `train`, a worker and its checker shared the page too, so they would have agreed on a wrong hash.

**Options.** Restarting the supervisor takes seconds, and does not help `train`, where no check would fail.

**Fix.** The parent keeps a copy of the kernels' code and tables, with checksums. Each fork rewrites those pages from the copy, or from themselves if the copy is damaged. So it has intact pages of its own.

**Cost.** 2 MB for each worker, and 1.9 ms at its start (one measurement).

**Test.** `tests/faults/test_constant_tables.py::test_flipped_bit_in_the_supervisor_reaches_no_restarted_worker`. The finder's script requires a shared page, so its set-up now fails; the test makes the same two flips.
