"""Faults that occur once in every process, and so again after the restart of a blamed worker."""

from dataclasses import replace

import pytest

from tests.faults.disks import list_events
from tests.faults.planted_bugs import build_command
from tests.faults.workloads import Workload
from tests.support.faults.integrity import finish_after_faulty_machine
from tests.support.faults.object_store_faults import upload_dataset
from tests.support.faults.wrong_values import check_job_fails_and_overwrites_nothing
from tests.support.s3_server import BUCKET, S3Server
from tests.support.waiting import wait_until

pytestmark = [
    pytest.mark.slow,
    pytest.mark.parametrize(
        "recompute_options", [(), ("--recompute-fraction", 0)], ids=["default", "no_recomputation"]
    ),
]


@pytest.mark.parametrize("fault", ["recurring-bit-flip", "recurring-bit-flip-in-snapshot"])
def test_holder_with_recurring_bit_flips_is_excluded(start_cluster, fault):
    cluster = start_cluster(machine_count=3)
    finish_after_faulty_machine(cluster, fault)
    assert "disk" in [event["source"] for event in list_events(cluster, "generation_started")]


def test_recurring_flips_in_pages_are_not_taken_for_an_altered_dataset(
    start_cluster, tmp_path, monkeypatch
):
    with S3Server(tmp_path / "s3") as server:
        server.configure_clients(monkeypatch)
        local = Workload(dataset=upload_dataset(server, tmp_path), batch_size=512)
        cluster = start_cluster(replace(local, dataset=f"s3://{BUCKET}/dataset"), machine_count=2)
        cluster.workload = local
        cluster.product_command = build_command("recurring-bit-flip-in-page")
        for count, machine in enumerate(("machine-2", "machine-3"), 1):
            cluster.start_hosts(machine)
            wait_until(lambda count=count: len(list_events(cluster, "machine_excluded")) == count)
            cluster.wait_for_sustained_progress(worker_count=2)
        cluster.kill_hosts("machine-2", "machine-3")
        cluster.finish()
    blamed = [event["machine"] for event in list_events(cluster, "machine_blamed")]
    assert blamed == ["machine-2"] * 2 + ["machine-3"] * 2


def test_loss_that_differs_in_every_process_fails_the_job_and_overwrites_nothing(start_cluster):
    check_job_fails_and_overwrites_nothing(start_cluster(machine_count=2), "recurring-wrong-loss")
