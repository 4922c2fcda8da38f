"""The loss of a zone and of all holders of a chunk, planned leaves, and abandoned saves."""

import time

import pytest

from tests.faults import faults
from tests.faults.disks import list_events
from tests.faults.processes import TIMEOUT_S
from tests.faults.recomputation import repeat_with_recomputation
from tests.faults.scenario import FAILURE_TIMEOUT_S
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


def destroy_machines(cluster, machines):
    cluster.kill_hosts(*machines)
    for machine in machines:
        faults.wipe_disk(cluster, machine)


def list_sources(cluster):
    return [event["source"] for event in list_events(cluster, "generation_started")]


def count_fewest_copies(cluster, step):
    return min(map(len, faults.find_holders(cluster, step)))


def test_one_of_three_zones_is_destroyed_with_the_coordinator(start_cluster):
    zones = {f"machine-{index}": "abc"[index % 3] for index in range(7)}
    cluster = start_cluster(machine_count=7, zones=zones)
    cluster.wait_for_sustained_progress(worker_count=7)
    wait_until(
        lambda: all(len({zones[m] for m in item}) == 3 for item in faults.find_holders(cluster)),
        TIMEOUT_S,
    )
    source_count = len(list_sources(cluster))
    with faults.crash_hosts(cluster, "coordinator-0"):
        destroy_machines(cluster, [name for name, zone in zones.items() if zone == "a"])
    cluster.finish()
    assert set(list_sources(cluster)[source_count:]) == {"memory"}


def test_all_holders_of_a_chunk_are_destroyed(start_cluster):
    cluster = start_cluster(machine_count=8, options=("--archive-interval", 50))
    cluster.wait_for_step(51)
    wait_until(lambda: count_fewest_copies(cluster, 50) >= 6, TIMEOUT_S, interval_s=0.5)
    holders = wait_until(
        lambda: len(item := faults.find_holders(cluster)[0]) == 3 and item, TIMEOUT_S
    )
    destroy_machines(cluster, holders)
    bundle = cluster.directory / "bundle"
    cluster.wait_for_status(state="recovering")
    cluster.run_product("export", cluster.urls, "--output", bundle)
    assert (bundle / "checkpoints/step-000000050").exists()
    cluster.finish()
    assert list_sources(cluster)[-1] == "disk"


@pytest.mark.parametrize("crashed_hosts", [(), ("coordinator-0",)])
def test_all_preemptible_machines_are_destroyed(start_cluster, crashed_hosts):
    options = "--archive-interval", 50, "--spare-copies", 1, "--replicas", 2
    cluster = start_cluster(machine_count=8, stable_count=3, min_workers=5, options=options)
    stable, preemptible = set(cluster.machines[:3]), cluster.machines[3:]
    cluster.wait_for_step(51)
    wait_until(lambda: all(map(stable.intersection, faults.find_holders(cluster, 50))), TIMEOUT_S)
    source_count = len(list_sources(cluster))
    with faults.crash_hosts(cluster, *crashed_hosts):
        destroy_machines(cluster, preemptible)
    cluster.start_hosts(*(f"machine-{index}" for index in range(8, 11)))
    cluster.finish()
    assert {*list_sources(cluster)[source_count:]} - {"memory"} == {"disk"}


def test_export_waits_until_a_stopped_job_has_recomputed_a_lost_chunk(start_cluster):
    cluster = start_cluster(machine_count=5, options=("--replicas", 2))
    cluster.run_product("stop", cluster.urls)
    saved_step = cluster.wait_for_status(state="stopped")["saved_step"]
    holders = faults.find_holders(cluster, saved_step)[0]
    destroy_machines(cluster, holders)
    cluster.start_hosts(*holders)
    bundle = cluster.directory / "bundle"
    cluster.run_product("export", cluster.urls, "--output", bundle)
    assert (bundle / f"checkpoints/step-{saved_step:09d}").exists()
    cluster.stop()
    cluster.check_promises()


@repeat_with_recomputation()
def test_every_machine_is_replaced_half_at_a_time_after_sigterm(start_cluster):
    cluster = start_cluster(
        machine_count=6, options=("--archive-interval", 50, "--spare-copies", 0)
    )
    cluster.wait_for_step(51)
    source_count = len(list_sources(cluster))
    for indices in (range(0, 6, 2), range(1, 6, 2)):
        machines = [f"machine-{index}" for index in indices]
        for machine in machines:
            cluster.processes[machine].leader.terminate()
        cluster.remove_terminated_machines(*machines)
        cluster.start_hosts(*(f"machine-{index + 6}" for index in indices))
        cluster.wait_for_all_machines()
    cluster.wait_for_status(missing_machines=[])
    assert count_fewest_copies(cluster, 50) >= 2
    cluster.finish()
    assert set(list_sources(cluster)[source_count:]) == {"memory"}
    assert list_events(cluster, "handover_finished")


def test_abandoned_save_is_deleted_before_the_next_one_is_written(start_cluster):
    cluster = start_cluster(machine_count=3, min_workers=3)
    directory = cluster.get_directory("machine-0") / "checkpoints"

    def list_unpublished_files():
        step = max(disk["record"]["step"] for disk in faults.inspect_running_machines(cluster))
        return {path for path in directory.glob("*/*.chunks") if int(path.parent.name[5:]) > step}

    cluster.arm_failpoint("save.before_report", "block")
    time.sleep(FAILURE_TIMEOUT_S)  # for the publication of a save that has passed the failpoint
    abandoned = wait_until(list_unpublished_files, TIMEOUT_S)
    cluster.kill_hosts(*cluster.machines)
    cluster.start_hosts(*cluster.machines)
    wait_until(lambda: not any(path.exists() for path in abandoned), TIMEOUT_S)
    cluster.disarm_failpoint("save.before_report")
    cluster.finish()
