"""Neither a confirmed `stop` or `retire` nor a step that a reader has seen moves back."""

import random
import signal
import time
from collections import Counter

import pytest

from exactring.cluster.client import CoordinatorClient
from exactring.saved_state.sources import ClusterSource
from exactring.system.background import start_daemon_call
from tests.faults import faults
from tests.faults.scenario import FAILURE_TIMEOUT_S
from tests.support.commands import wait_for_status
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


def wait_for_stopped_step(cluster):
    return cluster.wait_for_status(lambda status: status["step"] is not None, state="stopped")


def test_stop_binds_running_followers_and_ends_with_a_restart_of_the_leader(start_cluster):
    cluster = start_cluster(machine_count=3, coordinator_count=2)
    leader = faults.find_leader(cluster)
    (follower,) = set(cluster.coordinators) - {leader}
    with faults.pause_hosts(cluster, *cluster.machines):
        cluster.wait_for_status(machine_count=0)
        cluster.run_product("stop", cluster.urls)
        cluster.kill_hosts(leader)
    wait_for_stopped_step(cluster)
    cluster.assert_no_progress()

    cluster.coordinators.append("coordinator-2")  # it starts between two stops
    cluster.start_hosts("coordinator-2")
    url = cluster.get_url("coordinator-2")
    assert wait_for_status(url, lambda status: status.saved_step is not None).state == "stopped"
    cluster.run_product("stop", url)
    cluster.signal_hosts(signal.SIGTERM, [follower])
    cluster.processes.pop(follower).wait_for_exit()
    wait_for_status(url, lambda status: status.state == "stopped")

    cluster.start_hosts(follower)
    cluster.finish()


def test_retirement_without_a_quorum_outlives_the_coordinator(start_cluster):
    cluster = start_cluster(machine_count=5, options=("--replicas", "all"))
    wait_until(lambda: len(faults.list_voters(cluster)) == 5)
    cluster.kill_hosts("coordinator-0", *cluster.machines[2:])
    for index in (2, 3):
        cluster.start_hosts("coordinator-0")
        cluster.wait_for_status(state="paused", missing_machines=cluster.machines[index:])
        cluster.run_product("retire", cluster.urls, cluster.machines[index])
        cluster.kill_hosts("coordinator-0")
    cluster.start_hosts("coordinator-0")
    cluster.finish()


@pytest.mark.parametrize(
    "seed", [0, *(pytest.param(i, marks=pytest.mark.scale) for i in (1, 2, 3))]
)
def test_stop_and_retire_among_random_faults(start_cluster, seed):
    generator = random.Random(seed)
    cluster = start_cluster(machine_count=5, coordinator_count=2)
    for command in generator.sample(["stop", "retire", "retire"], 3):
        machines = generator.sample(sorted(cluster.processes.keys() & cluster.machines), 3)
        inject_fault = generator.choice([faults.crash_hosts, faults.pause_hosts])
        retired_names = machines[:1] if command == "retire" else []
        cluster.kill_hosts(*retired_names)
        with inject_fault(cluster, *machines[generator.randint(1, 2) :]):
            time.sleep(generator.uniform(0, 2 * FAILURE_TIMEOUT_S))
            cluster.run_product(command, cluster.urls, *retired_names)
            coordinator = faults.find_leader(cluster)
            cluster.kill_hosts(coordinator)
        if command == "stop":
            wait_for_stopped_step(cluster)
            cluster.assert_no_progress()
            cluster.kill_hosts(*cluster.processes.keys() & cluster.coordinators)
        cluster.start_hosts(*set(cluster.coordinators) - cluster.processes.keys())
        assert cluster.wait_for_all_machines()["missing_machines"] == []
    cluster.finish()


def test_restored_coordinator_directory_waits_for_every_voter(start_cluster):
    cluster = start_cluster(machine_count=3, options=("--replicas", "all"))
    cluster.kill_hosts("machine-1", "machine-2")
    cluster.wait_for_status(state="paused")
    faults.snapshot_disk(cluster, "coordinator-0")
    cluster.run_product("retire", cluster.urls, "machine-1", "machine-2")
    cluster.start_hosts("machine-3")
    cluster.wait_for_all_machines()
    cluster.kill_hosts("coordinator-0", "machine-0", "machine-3")
    faults.restore_disk(cluster, "coordinator-0")
    cluster.start_hosts("coordinator-0", "machine-1", "machine-2")
    cluster.wait_for_status(state="paused", step=None, missing_machines=["machine-0"])
    cluster.assert_no_progress()
    cluster.kill_hosts("machine-1", "machine-2")
    cluster.start_hosts("machine-0", "machine-3")
    cluster.finish()


def test_retired_voter_that_was_refused_reveals_its_successors_to_an_empty_store(start_cluster):
    cluster = start_cluster(machine_count=3, options=("--replicas", "all"))
    retired = tuple(cluster.machines)
    cluster.kill_hosts(*retired)
    cluster.start_hosts("machine-3", "machine-4")
    cluster.wait_for_status(state="paused")
    cluster.run_product("retire", cluster.urls, *retired)
    cluster.wait_for_all_machines()
    cluster.start_hosts(retired[0])
    assert cluster.processes.pop(retired[0]).wait_for_exit() == 2
    cluster.kill_hosts("coordinator-0", "machine-3", "machine-4")
    faults.wipe_disk(cluster, "coordinator-0")
    cluster.start_hosts("coordinator-0", *retired)
    cluster.wait_for_status(state="paused", step=None, missing_machines=cluster.machines[3:])
    cluster.assert_no_progress()
    cluster.kill_hosts(*retired)
    cluster.start_hosts("machine-3", "machine-4")
    cluster.finish()


def test_backup_keeps_empty_machines_from_starting_a_new_run(start_cluster, tmp_path):
    options = "--backup", tmp_path / "backup", "--backup-interval", 1
    cluster = start_cluster(machine_count=2, options=options)
    wait_for_status(cluster.urls, lambda status: status.backup_step)
    cluster.kill_hosts(*cluster.hosts)
    faults.wipe_disk(cluster, "coordinator-0")
    cluster.start_hosts("coordinator-0", "machine-2", "machine-3")
    cluster.wait_for_status(machine_count=2, step=None, missing_machines=cluster.machines[:2])
    cluster.assert_no_progress()
    cluster.start_hosts("machine-0", "machine-1")
    cluster.finish()


def test_slow_reader_gets_no_step_before_the_one_that_was_saved(start_cluster):
    cluster = start_cluster(machine_count=2, options=("--archive-interval", 1_000_000))
    source = ClusterSource(cluster.urls)
    saved_step = source.read_status().saved_step

    def read_after_three_saves(snapshot):
        cluster.wait_for_step(snapshot.entries[-1].step + 1)
        cluster.wait_for_progress()
        assert list(snapshot.masters)
        return snapshot.entries[-1].step

    assert source.read_snapshot(read_after_three_saves) >= saved_step


def test_reader_of_a_paused_job_waits_for_the_absent_holders(start_cluster, caplog):
    cluster = start_cluster(machine_count=4, min_workers=4, options=("--replicas", 2))
    cluster.kill_hosts("machine-0")
    cluster.wait_for_status(state="paused")
    machines = CoordinatorClient(cluster.urls).read_checkpoint_holders().machines
    counts = Counter(index for machine in machines for index in machine.chunk_indices)
    holders = [m.machine for m in machines if min(counts, key=counts.get) in m.chunk_indices]
    cluster.kill_hosts(*holders)
    cluster.wait_for_status(state="paused", missing_machines=["machine-0", *holders])
    source = ClusterSource(cluster.urls)
    read = start_daemon_call(lambda: source.read_snapshot(lambda item: list(item.masters)), "read")
    wait_until(lambda: read.done() or "waiting for the run" in caplog.text)
    cluster.start_hosts("machine-0", *holders)
    assert read.result()
