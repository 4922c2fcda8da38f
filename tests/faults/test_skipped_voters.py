"""Retirement, reused names and two private stores, with readers of every coordinator."""

import random
import time

import pytest

from tests.faults import faults
from tests.faults.cluster import Cluster
from tests.faults.processes import PRODUCT, run_command
from tests.faults.scenario import FAILURE_TIMEOUT_S

pytestmark = pytest.mark.slow
RETIRE_OPTIONS = "--retire-after", FAILURE_TIMEOUT_S


def start_two_stores(create_scenario, options):
    """The second coordinator has taken over from the first, which is down with an intact store."""
    cluster = create_scenario(Cluster, None, machine_count=3, options=options)
    cluster.coordinators.append("coordinator-1")  # without etcd, each has its own store
    cluster.urls = ",".join(map(cluster.get_url, cluster.coordinators))
    cluster.start_readers(cluster.urls)
    cluster.start_hosts("coordinator-0", *cluster.machines)
    cluster.wait_for_all_machines()
    cluster.kill_hosts("coordinator-0")
    cluster.start_hosts("coordinator-1")
    cluster.wait_for_step(cluster.find_highest_step() + 100)
    return cluster


def replace_machines(cluster, machines, keeps_names):
    cluster.kill_hosts(*machines)
    for machine in machines:
        if keeps_names:
            faults.wipe_disk(cluster, machine)
        cluster.start_hosts(machine if keeps_names else f"machine-{len(cluster.machines)}")


@pytest.mark.parametrize("keeps_names", [False, True])
def test_earlier_coordinator_shows_no_step_without_its_voters(create_scenario, keeps_names):
    cluster = start_two_stores(create_scenario, () if keeps_names else RETIRE_OPTIONS)
    cluster.kill_hosts("coordinator-1")
    replace_machines(cluster, list(cluster.machines), keeps_names)
    cluster.start_hosts("coordinator-0")
    status = cluster.wait_for_status(state="running", machine_count=3)
    assert status["step"] is None and "withheld" in status["reason"]
    cluster.assert_no_progress()
    cluster.kill_hosts(*cluster.processes.keys() & cluster.hosts)
    cluster.check_promises()


@pytest.mark.parametrize(
    "seed", [0, *(pytest.param(i, marks=pytest.mark.scale) for i in range(1, 6))]
)
def test_random_losses_beside_a_second_store_and_a_backup(create_scenario, tmp_path, seed):
    """The backup proves that the second coordinator is current, so it goes on showing steps."""
    generator = random.Random(seed)
    options = *RETIRE_OPTIONS, "--backup", tmp_path / "backup", "--backup-interval", 1
    cluster = start_two_stores(create_scenario, options)
    for round_index in range(4):
        machines = sorted(cluster.processes.keys() & cluster.machines)
        lost = generator.sample(machines, generator.randint(2, len(machines)))
        replace_machines(cluster, lost, keeps_names=round_index % 2 == 0)
        if generator.random() < 0.5:
            cluster.kill_hosts("coordinator-1")
            cluster.start_hosts("coordinator-1")
        cluster.wait_for_all_machines()
    cluster.kill_hosts("coordinator-1")
    replace_machines(cluster, sorted(cluster.processes.keys() & cluster.machines), False)
    cluster.start_hosts("coordinator-0")
    assert cluster.wait_for_status(state="running", machine_count=3)["step"] is None
    cluster.kill_hosts(*cluster.processes.keys() & cluster.hosts)
    cluster.check_promises()


def fail_over(cluster, leader, _generator):
    cluster.kill_hosts(leader)
    cluster.wait_for_all_machines()
    cluster.start_hosts(leader)
    return get_other_coordinator(cluster, leader)


def retire_majority(cluster, leader, generator):
    cluster.kill_hosts(standby := get_other_coordinator(cluster, leader))
    lost = generator.sample(sorted(cluster.processes.keys() & cluster.machines), 2)
    cluster.kill_hosts(*lost)
    run_command(*PRODUCT, "retire", cluster.get_url(leader), *lost)
    for machine in lost:
        faults.wipe_disk(cluster, machine)
    cluster.start_hosts(*lost)
    cluster.wait_for_all_machines()
    cluster.start_hosts(standby)
    return leader


def replace_beside_standby(cluster, leader, generator):
    """The new machines may reach the coordinator with the earlier store, which then trains too."""
    machines = sorted(cluster.processes.keys() & cluster.machines)
    lost = generator.sample(machines, generator.randint(1, len(machines)))
    replace_machines(cluster, lost, keeps_names=generator.random() < 0.5)
    time.sleep(generator.uniform(0, 8 * FAILURE_TIMEOUT_S))
    cluster.kill_hosts(standby := get_other_coordinator(cluster, leader))
    for machine in set(cluster.machines).difference(set(machines) - set(lost)) & {
        *cluster.processes
    }:
        replace_machines(cluster, [machine], keeps_names=True)
    cluster.wait_for_all_machines()
    cluster.start_hosts(standby)
    return leader


def get_other_coordinator(cluster, coordinator):
    return next(host for host in cluster.coordinators if host != coordinator)


@pytest.mark.parametrize(
    "seed", [0, *(pytest.param(i, marks=pytest.mark.scale) for i in range(1, 6))]
)
def test_random_faults_of_two_running_coordinators(create_scenario, tmp_path, seed):
    generator = random.Random(seed)
    options = *RETIRE_OPTIONS, "--backup", tmp_path / "backup", "--backup-interval", 1
    cluster, leader = start_two_stores(create_scenario, options), "coordinator-1"
    cluster.start_hosts("coordinator-0")
    for fault in generator.sample([fail_over, retire_majority, replace_beside_standby] * 2, 6):
        cluster.wait_for_all_machines()
        leader = fault(cluster, leader, generator)
    cluster.kill_hosts(*cluster.processes.keys() & cluster.hosts)
    cluster.check_promises()
