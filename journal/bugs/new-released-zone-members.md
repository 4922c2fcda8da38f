# Machines that had left an idle job blocked a new leader

**Found by** the independent test of the cluster. After the machines of a finished job were replaced, a new leader did not start without one of three zones.

**Cause.** `zone_members` included the leaving machines, and an idle job writes no later record.

**Fix.** The list omits them. A leaving non-voter gets a record of its own, unless that would remove a voter. In an inactive run it stores a
[transfer](new-departed-voters-keep-their-votes.md), after which a leader omits that machine. Ignoring the whole list [moved the saved step back](new-transfer-disables-zone-rule.md).

**Test.** `tests/simulation/test_overlapping_leaves.py::test_zone_is_lost_after_machines_have_left_a_stopped_job`.
