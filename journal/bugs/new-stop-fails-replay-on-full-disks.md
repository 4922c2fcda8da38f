# `stop` failed a parallel replay on full disks

**Found by** the independent test of the operator's tools.

**How it showed.** Workers, the coordinator and `stop` exited with 2.

**Cause.** A last snapshot that could not be written counted as bad data.

**Fix.** It is only logged, and the interval later continues from an earlier snapshot or the bundle. At `--until-step` its hashes are still reported. Only `replay`, whose directory has readers, needs an interval's last state.

**Test.** `test_replay_stops_without_room_for_its_snapshots`, which failed without the fix.
