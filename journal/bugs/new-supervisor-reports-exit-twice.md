# The supervisor reported one exit twice

**Found by** the independent test of a machine's lifecycle, by reading the driver and then with real processes.

**Symptom.** `worker --workers 8` ended with a `KeyError` and exit code 1 when it joined a parallel replay, in 2 of 3 runs. d4ffc713 passed 3 of 3.
My first guess at a trigger was the run switch, but six switches of three machines with four workers each passed.

**Cause.** One poll collected the exits of two workers. The first changed the phase, so `Lifecycle` killed the second, whose exit was still in the queue.
The driver found no process to kill, took it for one that had yet to start, and queued another exit. The transcripts and the simulator have drivers of their own, and the tests of replays passed.

**Fix.** The driver queues an exit only if there is none. Ignoring unknown exits in `Lifecycle` would be wrong: the second one could be taken for that of a restarted process.

**Test.** `tests/cluster/machine/test_supervisor.py` runs the real driver, and delays each poll until all children have exited.
