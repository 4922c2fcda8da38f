# A worker that was restarted right after SIGKILL exited with 2

**Found by** the independent test of large sizes. The message was `Address already in use`.

**Cause.** The killed child keeps its port while the kernel frees its memory, and only the supervisor holds the directory's lock.

**Fix.** In a directory that was used before, `worker` waits up to 30 s for its ports.

**Test.** tests/cluster/test_port_of_predecessor.py.

**Cost.** There, a port that another program really uses is reported after 30 s.
