"""Separate stores, old disks, non-voters, slow disks, and a coordinator that is behind."""

import shutil
import time

import pytest

from tests.faults import faults
from tests.faults.cluster import Cluster
from tests.faults.disks import list_events
from tests.faults.planted_bugs import build_command
from tests.faults.promises import Promise
from tests.faults.scenario import FAILURE_TIMEOUT_S

pytestmark = pytest.mark.slow


def test_paused_coordinator_beside_a_second_sqlite_store_serves_no_old_head(create_scenario):
    cluster = create_scenario(Cluster, None, machine_count=3)
    cluster.coordinators.append("coordinator-1")  # without etcd, each has its own store
    cluster.urls = ",".join(map(cluster.get_url, cluster.coordinators))
    cluster.start_readers(cluster.urls)
    cluster.start_hosts("coordinator-0", *cluster.machines)
    cluster.wait_for_all_machines()
    cluster.start_hosts("coordinator-1")
    with faults.pause_hosts(cluster, "coordinator-0"):
        cluster.wait_for_all_machines()
    cluster.wait_for_sustained_progress()
    for _ in range(5):
        cluster.read_with_commands(cluster.urls)
    cluster.kill_hosts(*cluster.hosts)
    cluster.audit_machines()
    cluster.check_promises()


def test_old_disk_and_lost_store_do_not_move_three_machines_back(start_cluster):
    cluster = start_cluster(machine_count=3)
    faults.snapshot_disk(cluster, "machine-0")
    cluster.kill_hosts("machine-2")
    cluster.wait_for_all_machines()
    cluster.kill_hosts("coordinator-0", "machine-0", "machine-1")
    faults.restore_disk(cluster, "machine-0")
    faults.wipe_disk(cluster, "coordinator-0")
    cluster.start_hosts("coordinator-0", "machine-0", "machine-2")
    cluster.wait_for_status(state="paused", step=None, missing_machines=["machine-1"])
    cluster.assert_no_progress()
    cluster.start_hosts("machine-1")
    cluster.finish()


def test_paused_coordinator_loses_no_worker(start_cluster):
    cluster = start_cluster(machine_count=3, workers_per_machine=2, uses_tls=True)
    generation_count = len(list_events(cluster, "generation_started"))
    with faults.pause_hosts(cluster, "coordinator-0"):
        time.sleep(4 * FAILURE_TIMEOUT_S)
    cluster.wait_for_all_machines()
    assert len(list_events(cluster, "generation_started")) == generation_count
    cluster.finish()


def test_saves_do_not_wait_for_a_blocked_disk(start_cluster):
    cluster = start_cluster(machine_count=6, options=("--failure-timeout", 10))
    generation_count = len(list_events(cluster, "generation_started"))
    cluster.arm_failpoint("disk.fsync@machine-1", "block")
    for _ in range(2):
        cluster.wait_for_progress(machine_count=6)
    assert "machine-1" not in faults.list_voters(cluster)
    assert len(list_events(cluster, "generation_started")) == generation_count
    disks = faults.inspect_running_machines(cluster)
    assert any(checkpoint["chunks"] for checkpoint in disks[1]["checkpoints"])
    cluster.disarm_failpoint("disk.fsync@machine-1")
    cluster.finish()


def test_run_survives_the_loss_of_all_voters_and_of_the_store(start_cluster):
    cluster = start_cluster(machine_count=18, min_workers=2, workers_per_machine=2)
    cluster.run_product("stop", cluster.urls)
    saved_step = cluster.wait_for_status(state="stopped")["step"]
    lost = faults.list_voters(cluster)
    assert len(lost) == 15
    cluster.kill_hosts("coordinator-0", *lost)
    for host in ("coordinator-0", *lost):
        shutil.rmtree(cluster.get_directory(host))
    cluster.start_hosts("coordinator-0")
    cluster.wait_for_status(state="paused", step=None)
    refusal = cluster.run_product("retire", cluster.urls, *lost, expected_exit_code=2)
    assert b"--accept-unknown-saves" in refusal.stderr
    cluster.run_product("retire", cluster.urls, *lost, "--accept-unknown-saves")
    cluster.wait_for_step(saved_step + 1)
    cluster.finish()


@pytest.mark.parametrize(
    ("bug", "expected"), [(None, set()), ("fastest-copy-only", {Promise.DURABLE_SAVES})]
)
def test_power_loss_while_two_holders_of_a_chunk_cannot_sync(create_scenario, bug, expected):
    """The other disks suffice for a commit record, but one copy of a chunk is not a save."""
    cluster = create_scenario(
        Cluster,
        None,
        machine_count=7,
        options=("--failure-timeout", 20),
        is_isolated=True,
        mounts_disks=True,
    )
    if bug:
        cluster.product_command = build_command(bug)
    cluster.start()
    for machine in max(faults.find_holders(cluster), key=len)[:2]:
        cluster.arm_failpoint(f"disk.fsync@{machine}", "block")
    if bug:
        cluster.wait_for_progress()
    else:
        time.sleep(8)  # twice the time after which a slow voter is replaced
    faults.cut_power(cluster, *cluster.hosts)
    cluster.audit_machines()
    assert {violation.promise for violation in cluster.list_violations()} == expected
