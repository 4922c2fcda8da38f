"""Flipped bits and wrong arithmetic are repaired before publication; see integrity.md."""

from dataclasses import replace

import pytest

from tests.faults import faults
from tests.faults.bit_flips import WORKLOAD, inject_flips
from tests.faults.planted_bugs import FAULTY_STEP, build_command
from tests.faults.recomputation import repeat_with_recomputation
from tests.faults.workloads import Workload
from tests.support.faults.integrity import finish_after_faulty_machine, list_event_machines

pytestmark = pytest.mark.slow

SAMPLED = Workload(numerics_version=2, batch_size=2048)
RECOMPUTE_ALL = ("--recompute-fraction", 1)


def test_flipped_bits_are_harmless_or_repaired(tmp_path):
    workload = replace(WORKLOAD, steps=800)
    results = inject_flips(tmp_path, 20, seed=1, options=RECOMPUTE_ALL, workload=workload)
    assert [result for result in results if result[1] not in ("harmless", "repaired")] == []


def test_faulty_core_is_blamed_by_a_third_machine_and_excluded(start_cluster):
    cluster = start_cluster(SAMPLED, machine_count=3, options=RECOMPUTE_ALL)
    finish_after_faulty_machine(cluster, "faulty-core")
    assert list_event_machines(cluster, "machine_excluded") == ["machine-3"]


def test_core_that_breaks_publishes_nothing_with_row_checks_alone(start_cluster):
    cluster = start_cluster(SAMPLED, machine_count=3, options=("--save-interval", 0.01))
    finish_after_faulty_machine(cluster, "broken-core")


@pytest.mark.parametrize("recompute_options", [()], ids=["default"])
def test_core_that_breaks_publishes_nothing_with_default_options(start_cluster):
    test_core_that_breaks_publishes_nothing_with_row_checks_alone(start_cluster)


def test_recomputation_raises_no_false_alarm_through_kills(start_cluster):
    options = ("--recompute-fraction", 0.4)
    cluster = start_cluster(SAMPLED, machine_count=3, workers_per_machine=2, options=options)
    for machine in cluster.machines:
        cluster.kill_hosts(machine)
        cluster.wait_for_all_machines()
        cluster.start_hosts(machine)
        cluster.wait_for_all_machines()
    cluster.finish()
    assert list_event_machines(cluster, "check_failed") == []


@repeat_with_recomputation()
def test_step_that_differs_from_the_ledger_once_is_recomputed(start_cluster):
    cluster = start_cluster(machine_count=2)
    cluster.wait_for_step(FAULTY_STEP)
    faults.force_recomputation(cluster, build_command("wrong-loss-once"))
    cluster.wait_for_progress()
    cluster.finish()
    assert len(list_event_machines(cluster, "check_failed")) == 1
