# Machines of a parallel replay left without a handover

**Found by** the independent test of the operator's tools.

**How it showed.** Three of five machines got SIGTERM and exited with 0. The unexported training run on their disks then lacked chunks.

**Cause.** Only ring workers handed over or received copies, and a parallel replay has none.

**Fix.** While a machine replays intervals, a further process serves its endpoint and runs the handover of a machine without a leader. The coordinator of intervals
gives it the list of peers, so machines that join during the replay count too. For one failure timeout after its first report it gives none, since a partial list would look like a shutdown.
A signal between the two modes also leads to a handover now.

**What failed.** At first, an empty machine stored the run as its current one, where only a leader's promise admits a ledger, and the leavers exited with 5. It now stores it in `runs/`.

**Test.** `tests/cli/test_leaves_during_replay.py`; its first test finds no copy of the archives if the handover is taken out. The reproduction script passes.

**Cost.** One more process on each machine. As whenever a run has no leader, the votes of the current run stay until `retire`.
