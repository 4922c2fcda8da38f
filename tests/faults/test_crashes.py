"""Processes and machines that die, leave and join."""

import re
import time
from dataclasses import replace

import pytest

from tests.faults import faults
from tests.faults.disks import inspect_disk
from tests.faults.processes import TIMEOUT_S
from tests.faults.recomputation import repeat_with_recomputation
from tests.support.waiting import wait_until


def count_copies(cluster, step):
    """Return the smallest number of running machines that have a chunk of the checkpoint."""
    return min(map(len, faults.find_holders(cluster, step)), default=0)


@repeat_with_recomputation()
def test_train_survives_kills_and_resumes_on_another_worker_count(create_train_run):
    run = create_train_run()
    run.start(3)
    run.wait_for_progress(worker_count=3)
    for role in ("worker", "coordinator"):
        run.kill_process(role)
        run.wait_for_progress(worker_count=3)
    run.crash()
    run.start(2)
    run.wait_for_progress(worker_count=2)
    run.terminate()
    run.check_promises()


@pytest.mark.slow
def test_killed_launcher_leaves_no_process(create_train_run):
    run = create_train_run()
    run.start(4)
    run.wait_for_progress()
    run.processes["train"].leader.kill()
    run.wait_for_exit(-9)
    run.check_promises()


@pytest.mark.slow
def test_job_pauses_below_min_workers_and_resumes_when_workers_join(start_cluster):
    cluster = start_cluster(machine_count=4, min_workers=4)
    cluster.kill_hosts("machine-1")
    cluster.wait_for_status(state="paused")
    cluster.assert_no_progress()
    cluster.start_hosts("machine-4")
    cluster.finish()


@pytest.mark.slow
def test_job_pauses_on_one_machine(start_cluster):
    cluster = start_cluster(machine_count=2, workers_per_machine=2)
    cluster.kill_hosts("machine-0")
    cluster.wait_for_status(state="paused")
    cluster.assert_no_progress()
    cluster.start_hosts("machine-0")
    cluster.finish()


@pytest.mark.slow
@repeat_with_recomputation()
def test_every_machine_is_replaced_one_by_one(start_cluster):
    cluster = start_cluster(machine_count=3, options=("--archive-interval", 100))
    cluster.wait_for_step(201)
    for index in range(3):
        cluster.kill_hosts(f"machine-{index}")
        faults.wipe_disk(cluster, f"machine-{index}")
        cluster.start_hosts(f"machine-{index + 3}")
        cluster.wait_for_all_machines()
        wait_until(lambda: count_copies(cluster, step=100) == 3, TIMEOUT_S, interval_s=0.5)
    cluster.run_product("stop", cluster.urls)
    bundle = cluster.directory / "bundle"
    cluster.run_product("export", cluster.urls, "--output", bundle)
    cluster.run_product("verify", bundle)
    cluster.stop()
    cluster.check_promises()


@pytest.mark.slow
@pytest.mark.parametrize("replica_count", [3, 2], ids=["one-copy-left", "no-copy-left"])
def test_two_holders_of_a_chunk_are_lost_at_once(start_cluster, replica_count):
    options = "--replicas", replica_count, "--spare-copies", 0
    cluster = start_cluster(machine_count=6, options=options)
    holders = faults.find_holders(cluster)[0]
    assert len(holders) == replica_count
    cluster.kill_hosts(*holders[:2])
    for machine in holders[:2]:
        faults.wipe_disk(cluster, machine)
    cluster.finish()


@pytest.mark.slow
def test_lost_majority_blocks_publishing_until_it_is_retired(start_cluster):
    cluster = start_cluster(machine_count=5)
    lost_machines = cluster.machines[:3]
    cluster.kill_hosts(*lost_machines)
    for machine in lost_machines:
        faults.wipe_disk(cluster, machine)
    cluster.wait_for_status(lambda status: set(status["missing_machines"]) == set(lost_machines))
    cluster.wait_for_status(state="paused")
    cluster.assert_no_progress()
    cluster.run_product("retire", cluster.urls, *lost_machines)
    cluster.finish()


@pytest.mark.slow
def test_retired_data_directory_is_refused_and_left_unchanged(start_cluster):
    cluster = start_cluster(machine_count=3)
    cluster.kill_hosts("machine-0")
    cluster.wait_for_all_machines()
    cluster.run_product("retire", cluster.urls, "machine-0")
    cluster.wait_for_all_machines()
    disk = inspect_disk("machine-0", cluster.get_directory("machine-0"))
    with faults.crash_hosts(cluster, "coordinator-0"):
        cluster.start_hosts("machine-0")
    assert cluster.processes.pop("machine-0").wait_for_exit() == 2
    assert inspect_disk("machine-0", cluster.get_directory("machine-0")) == disk
    cluster.finish()


@pytest.mark.slow
@repeat_with_recomputation()
def test_everything_is_killed_and_resumed_on_another_worker_count(start_cluster):
    cluster = start_cluster(machine_count=3, workers_per_machine=2, coordinator_count=3)
    cluster.kill_hosts(*cluster.hosts)
    cluster.audit_machines()
    cluster.workers_per_machine = 1
    cluster.start_hosts(*cluster.hosts, "machine-3")
    cluster.finish()


@pytest.mark.slow
def test_sigterm_saves_and_a_restarted_cluster_resumes(start_cluster):
    cluster = start_cluster(machine_count=3)
    for host in ("machine-0", "coordinator-0"):
        cluster.processes[host].leader.terminate()
        assert cluster.processes[host].wait_for_exit() == 0
        del cluster.processes[host]
        cluster.start_hosts(host)
        cluster.wait_for_all_machines()
    cluster.finish()


@pytest.mark.slow
@repeat_with_recomputation()
def test_exclusion_is_added_while_workers_are_ahead_of_the_head(start_cluster):
    """Steps in memory past the new from_step must be discarded, and the old job file must lose."""
    cluster = start_cluster(machine_count=3)
    old_job_file, old_workload = cluster.job_path.read_text(), cluster.workload
    cluster.kill_hosts("coordinator-0")
    head = max(disk["record"]["step"] for disk in faults.inspect_running_machines(cluster))
    exclusions = (*old_workload.exclusions, (2500, 8000, head + 1))
    cluster.write_job(replace(old_workload, exclusions=exclusions))
    cluster.start_hosts("coordinator-0")
    cluster.wait_for_all_machines()
    cluster.kill_hosts("coordinator-0")
    faults.wipe_disk(cluster, "coordinator-0")
    cluster.job_path.write_text(old_job_file)
    cluster.start_hosts("coordinator-0")
    assert cluster.processes.pop("coordinator-0").wait_for_exit() == 2
    assert "stop = 8000 was removed" in (cluster.directory / "coordinator-0.log").read_text()
    cluster.write_job(cluster.workload)
    restarted_at_s = time.monotonic()
    cluster.start_hosts("coordinator-0")
    cluster.wait_for_all_machines()
    cluster.stop()
    for violation in cluster.list_violations():  # a refused coordinator reports `failed`
        assert re.match(r"failed: .*stop = 8000 was removed", violation.message)
        assert violation.evidence[0]["start_s"] < restarted_at_s
