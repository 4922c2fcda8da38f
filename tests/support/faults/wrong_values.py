"""Helpers that faults/test_wrong_values.py shares with other tests."""

import random

from tests.faults import faults
from tests.faults.planted_bugs import FAULTY_STEP, build_command
from tests.faults.processes import PRODUCT, run_command
from tests.faults.promises import Promise


def prepare_dataset(directory):
    generator = random.Random(1)
    rows = (f"{generator.random()},c{index % 40},{index % 7 // 6}\n" for index in range(5000))
    (directory / "loans.csv").write_text("amount,region,default\n" + "".join(rows))
    options = ["--label", "default", "--output", directory / "dataset"]
    run_command(*PRODUCT, "prepare", directory / "loans.csv", *options)
    return directory / "dataset"


def check_job_fails_and_overwrites_nothing(cluster, bug):
    cluster.wait_for_step(FAULTY_STEP)
    faults.force_recomputation(cluster, build_command(bug))
    status = cluster.wait_for_status(state="failed")
    assert status["exit_code"] == 4
    assert f"step {FAULTY_STEP}" in status["reason"]
    cluster.kill_hosts(*cluster.hosts)
    cluster.product_command = PRODUCT
    cluster.start_hosts(*cluster.hosts)
    cluster.wait_for_all_machines()
    cluster.stop()
    assert {item.promise for item in cluster.list_violations()} == {Promise.PAUSE_OR_REFUSE}
