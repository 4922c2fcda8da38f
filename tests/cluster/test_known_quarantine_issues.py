"""Expected failures of quarantines (journal/bug-new-quarantine-gaps.md)."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from exactring.cluster.control.health.findings import Finding
from exactring.cluster.control.health.quarantine_policy import QuarantinePolicy
from exactring.cluster.control.roster import Roster
from exactring.cluster.record import MachineId


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="blame is keyed by name too")
def test_a_renamed_machine_stays_excluded():
    policy = QuarantinePolicy(Mock(now_s=0.0, now_unix_s=0.0, timeout_s=1.0))
    for _ in range(2):
        policy.judge_finding(Finding(MachineId("a", "disk"), "wrong_result", ""), 3, lambda: True)
    assert policy.find_quarantine(MachineId("b", "disk"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="disk stalls have no majority test")
def test_a_hang_of_all_disks_blames_no_machine():
    heartbeat = SimpleNamespace(disk_stall_s=1000.0)
    workers = {index: Mock(heard_at_s=0.0, heartbeat=heartbeat) for index in range(3)}
    roster = Mock(_context=Mock(now_s=0.0, timeout_s=1.0), workers=workers, machines=workers)
    roster.heartbeats.choose_timeout_s.return_value = 1.0
    roster.heartbeats.choose_suspect_timeout_s.return_value = 1.0
    Roster.check_heartbeats(roster, 0.0)
    assert not roster.report_finding.called
