# A step moved back after a leader without proof had finished

**Found by** the review of our own design: a coordinator finished at step 1500 with its steps withheld, and a second one with its own SQLite store then answered 100, or another hash after an edit.

**Cause.** The last step needed no proof, because no leader can be past it. Nothing stopped one that was before it.

**Fix.** The last record goes to the backup, where a leader after a takeover looks for it at each read, and writes its edits. Without a backup, the leader does not finish beside a listed coordinator. It never finishes an unseen revision.
[other-stores.md](../other-stores.md) has the options, and the proof for what remains: no backup, and workers with one URL.

**Tests.** `tests/simulation/test_other_stores.py`, `test_leader_shows_no_step_after_an_earlier_store_has_finished`.

**Cost.** The table in that entry.
