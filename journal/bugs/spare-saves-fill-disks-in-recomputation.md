# Spare saves filled the disks during a recomputation

**Found by** the independent review of the changed tests, in the simulator.

**How it showed.** Two of seven machines, all holders of a chunk, were lost. The recomputation then overfilled disks that had room for its own saves.

**Cause.** The two incomplete saves stay until the recomputation has passed them, but the leader counted their space as reusable. It also never released a spare save during a recomputation.

**Fix.** Those saves count as used. Once a later save is recomputed, the spare save is released if it no longer fits, and no rolling spare saves are made.

**Test.** `test_spare_saves_leave_room_for_a_recomputation` in `tests/simulation/test_rolling_spare_saves.py`.

**What remains.** A recomputation needs three saves of the larger shares beside those two, and at its start the copies of the save from which it begins. The manual now says so. Deleting the older incomplete save earlier was not built.
