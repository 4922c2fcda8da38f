"""Machines with altered data, altered memory or wrong code never get a wrong hash published."""

import shutil

import pytest

from tests.faults import faults
from tests.faults.disks import read_event_log
from tests.faults.planted_bugs import FAULTY_STEP, build_command
from tests.faults.recomputation import repeat_with_recomputation
from tests.faults.workloads import Workload
from tests.support.faults.wrong_values import (
    check_job_fails_and_overwrites_nothing,
    prepare_dataset,
)
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


@repeat_with_recomputation()
def test_machine_with_altered_data_is_left_out(start_cluster, tmp_path):
    dataset = prepare_dataset(tmp_path)
    altered = shutil.copytree(dataset, tmp_path / "altered")
    faults.flip_bits(max(altered.iterdir(), key=lambda path: path.stat().st_size), 1000)
    cluster = start_cluster(Workload(dataset=dataset), machine_count=3)
    cluster.kill_hosts("machine-2")
    cluster.wait_for_all_machines()
    cluster.start_hosts("machine-2", options=["--data", altered])
    directory = cluster.get_directory("coordinator-0")
    wait_until(lambda: "quarantined" in [event["event"] for event in read_event_log(directory)])
    cluster.wait_for_sustained_progress(worker_count=2)
    cluster.kill_hosts("machine-2")
    cluster.start_hosts("machine-2")
    cluster.finish()


@pytest.mark.parametrize("fault", ["bit-flip", "bit-flip-in-snapshot"])
@repeat_with_recomputation()
def test_bit_flip_in_one_holder_is_never_published(start_cluster, fault):
    cluster = start_cluster(machine_count=3)
    cluster.product_command = build_command(fault)
    cluster.start_hosts("machine-3")
    cluster.wait_for_all_machines()
    cluster.wait_for_step(cluster.find_highest_step() + FAULTY_STEP)
    cluster.finish()
    events = read_event_log(cluster.get_directory("coordinator-0"))
    assert "disk" in [event.get("source") for event in events]  # the memory was discarded


@repeat_with_recomputation()
def test_recomputed_step_that_differs_fails_the_job_and_overwrites_nothing(start_cluster):
    check_job_fails_and_overwrites_nothing(start_cluster(machine_count=2), "step-applied-twice")


def test_finished_model_is_recomputed_when_every_copy_is_corrupt(create_train_run):
    run = create_train_run(Workload(steps=50))
    run.train_to_exit(3)
    for path in run.run_directory.glob("machines/*/checkpoints/*/*.chunks"):
        faults.flip_bits(path, stride_bytes=100_000)
    assert run.train_to_exit(2)["state"] == "finished"
    run.check_promises()
