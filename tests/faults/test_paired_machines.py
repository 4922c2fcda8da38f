"""Pairs form anew after each change, also with an odd machine, and find a faulty core."""

import pytest

from tests.faults.workloads import Workload
from tests.support.faults.integrity import finish_after_faulty_machine, list_event_machines

pytestmark = pytest.mark.slow


@pytest.fixture
def recompute_options():
    return ("--check-mode", "paired")


def test_pairs_keep_the_ledger_through_kills_without_a_false_alarm(start_cluster):
    cluster = start_cluster(Workload(numerics_version=3, batch_size=2048), machine_count=5)
    for machines in ([cluster.machines[0]], cluster.machines[-2:]):
        cluster.kill_hosts(*machines)
        cluster.wait_for_all_machines()
        cluster.start_hosts(*machines)
        cluster.wait_for_all_machines()
    cluster.finish()
    assert list_event_machines(cluster, "check_failed") == []


def test_faulty_core_in_a_pair_is_blamed_and_its_partner_is_not(start_cluster):
    cluster = start_cluster(Workload(numerics_version=2, batch_size=2048), machine_count=3)
    finish_after_faulty_machine(cluster, "faulty-core")
    assert set(list_event_machines(cluster, "machine_blamed")) == {"machine-3"}
