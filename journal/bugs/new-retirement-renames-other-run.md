# A retired machine set aside the history of another run

**Found by** the independent test of the core: the returning leader of week 1 retired voters whose current directory was that of the unexported week 2.

**Cause.** An adopted run knows its voters by the disk ids of the next job, and the refusal was sent before the machine was probed.

**Fix.** With `--retire-after`, a retired disk is probed first, and a directory of another run is switched as usual.

**Test.** `test_overdue_voter_keeps_the_history_of_another_run`.

**Cost.** One Probe.
