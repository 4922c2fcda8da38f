"""Machines that fail while the object store with their dataset is down or throttles."""

import random
import time
from dataclasses import replace

import pytest

from tests.faults import faults
from tests.faults.disks import assert_no_worker_errors, list_events
from tests.faults.planted_bugs import build_command
from tests.faults.recomputation import repeat_with_recomputation
from tests.faults.scenario import FAILURE_TIMEOUT_S
from tests.faults.workloads import Workload
from tests.support.faults.held_joins import alternate_crashes
from tests.support.faults.object_store_faults import damage_cache, upload_dataset
from tests.support.s3_server import BUCKET, S3Server, requires_s3
from tests.support.waiting import wait_until

pytestmark = requires_s3

ROUND_COUNT = 10


@pytest.mark.parametrize("seed", range(2))
@repeat_with_recomputation(pytest.mark.scale)
def test_machines_fail_during_outages_of_the_store(start_cluster, tmp_path, monkeypatch, seed):
    generator = random.Random(seed)
    with S3Server(tmp_path / "s3") as server:
        for name, value in server.environment.items():
            monkeypatch.setenv(name, value)
        local = Workload(dataset=upload_dataset(server, tmp_path), batch_size=512)
        remote = replace(local, dataset=f"s3://{BUCKET}/dataset")
        cluster = start_cluster(remote, machine_count=5, workers_per_machine=2, min_workers=4)
        cluster.workload = local
        for _ in range(ROUND_COUNT):
            server.is_down = generator.random() < 0.7
            server.throttle_interval = generator.choice([0, 3])
            cluster.log_fault(f"object store: {server.is_down=}, {server.throttle_interval=}")
            machines = generator.sample(cluster.machines, generator.randint(1, 2))
            fault = generator.choice([faults.crash_hosts, faults.pause_hosts])
            with fault(cluster, *machines):
                if fault is faults.crash_hosts:
                    damage_cache(cluster, machines[0], generator)
                time.sleep(generator.uniform(0, 2 * FAILURE_TIMEOUT_S))
            time.sleep(generator.uniform(0, 4 * FAILURE_TIMEOUT_S))
            server.is_down = False
            cluster.log_fault("object store: up")
            cluster.wait_for_progress()
        cluster.finish()
    assert_no_worker_errors(cluster.get_directory("coordinator-0"))


def test_held_joins_and_paced_copies_with_pages_pairs_and_a_pilot(
    start_cluster, tmp_path, monkeypatch
):
    with S3Server(tmp_path / "s3") as server:
        for name, value in server.environment.items():
            monkeypatch.setenv(name, value)
        dataset = upload_dataset(server, tmp_path)
        local = Workload(dataset=dataset, batch_size=2048, numerics_version=3)
        remote = replace(local, dataset=f"s3://{BUCKET}/dataset")
        options = "--check-mode", "paired", "--spare-copies", 1
        cluster = start_cluster(remote, machine_count=7, stable_count=3, options=options)
        cluster.workload = local
        alternate_crashes(cluster, *cluster.machines[3::3])
        wait_until(lambda: any(e["pacing_s"] for e in list_events(cluster, "repair_started")))
        cluster.finish()
    assert_no_worker_errors(cluster.get_directory("coordinator-0"))


def is_blamed_or_quarantined(cluster, machine):
    events = list_events(cluster, "machine_blamed") + list_events(cluster, "quarantined")
    return machine in [event["machine"] for event in events]


@repeat_with_recomputation(pytest.mark.scale)
def test_flipped_bits_in_prefetched_pages_are_not_taken_for_an_altered_dataset(
    start_cluster, tmp_path, monkeypatch
):
    """An altered dataset on two machines would fail the job."""
    with S3Server(tmp_path / "s3") as server:
        server.configure_clients(monkeypatch)
        local = Workload(dataset=upload_dataset(server, tmp_path), batch_size=512)
        cluster = start_cluster(replace(local, dataset=f"s3://{BUCKET}/dataset"), machine_count=2)
        cluster.workload, cluster.product_command = local, build_command("bit-flip-in-page")
        for machine in ("machine-2", "machine-3"):
            cluster.start_hosts(machine)
            wait_until(lambda machine=machine: is_blamed_or_quarantined(cluster, machine))
            cluster.wait_for_all_machines()
        cluster.finish()
    blamed = [event["machine"] for event in list_events(cluster, "machine_blamed")]
    assert blamed == ["machine-2", "machine-3"]
