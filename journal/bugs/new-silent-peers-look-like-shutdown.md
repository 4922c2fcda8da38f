# Two leaving machines exited 0 while the others were paused

**Found by** the independent test of the fixes to handovers and the next job.

**How it showed.** Both logged that no other machine runs. The paused machines had no copy of an unexported run.

**Cause.** Any one answer or refusal, here that of the other leaving machine, ruled out isolation, and silent peers were not counted.

**Fix.** A silent peer may be running. It is a shutdown only if fewer than two peers stay or are silent.

**Test.** `test_silent_peers_are_no_shutdown`.

**Cost.** If two hosts are powered off without a notice before a third has finished its shutdown, that one exits with 5 after 25 s.
