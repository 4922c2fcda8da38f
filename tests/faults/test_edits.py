"""Edits under random faults, read through its URLs and its directories."""

import random
import time
from dataclasses import replace

import pytest

from tests.faults import faults
from tests.faults.cluster import Cluster
from tests.faults.processes import TIMEOUT_S
from tests.faults.validate import list_published_reads
from tests.support.faults.overflow import OVERFLOWING
from tests.support.waiting import wait_until

EDIT_COUNT, FAULTS_PER_EDIT = 2, 2


def edit_job(cluster, generator):
    """Give one coordinator an added exclusion, and the others the job file from before it."""
    cluster.run_product("stop", cluster.urls)
    step = cluster.wait_for_step(0, state="stopped")["step"]
    cluster.kill_hosts(*cluster.coordinators)
    leader, *followers = generator.sample(cluster.coordinators, len(cluster.coordinators))
    start, earlier_path = generator.randrange(3000, 9000), cluster.job_path
    exclusions = (
        *cluster.workload.exclusions,
        (start, start + 500, step + generator.randint(1, 5)),
    )
    cluster.job_path = edited_path = cluster.directory / f"job-{step}.toml"
    cluster.write_job(replace(cluster.workload, exclusions=exclusions))
    cluster.start_hosts(leader)
    cluster.wait_for_progress()
    cluster.job_path = earlier_path
    cluster.start_hosts(*followers)
    cluster.job_path = edited_path  # for the restarts
    start_s = time.monotonic()

    def count_answering_coordinators():
        reads = list_published_reads(cluster.read_record())
        readers = {read["reader"].partition("#")[0] for read in reads if read["start_s"] > start_s}
        return len(readers.intersection(cluster.urls.split(",")))

    wait_until(lambda: count_answering_coordinators() == len(cluster.coordinators), TIMEOUT_S)
    return leader


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(seed, marks=pytest.mark.scale if seed else pytest.mark.slow)
        for seed in range(6)
    ],
)
def test_edits_with_mixed_job_files_give_the_ledger_of_the_last_one(start_cluster, seed):
    edit_under_random_faults(start_cluster(machine_count=3, coordinator_count=3), seed)


@pytest.mark.slow
def test_edits_of_a_resumed_bundle_give_the_ledger_of_the_last_job_file(create_scenario):
    cluster = create_scenario(Cluster, None, machine_count=3, coordinator_count=3)
    run, bundle = cluster.directory / "origin-run", cluster.directory / "origin"
    cluster.run_product("train", cluster.job_path, "--run-dir", run, "--until-step", 30)
    cluster.run_product("export", run, "--output", bundle)
    cluster.start_readers(cluster.urls)
    cluster.start_hosts(*cluster.etcd_members, *cluster.machines)
    job_path, cluster.job_path = cluster.job_path, bundle
    cluster.start_hosts(*cluster.coordinators, options=["--resume"])
    cluster.job_path = job_path
    cluster.wait_for_all_machines()
    edit_under_random_faults(cluster, seed=6)


def edit_under_random_faults(cluster, seed):
    generator = random.Random(seed)
    cluster.start_command_readers(cluster.urls, *map(cluster.get_directory, cluster.coordinators))
    for _ in range(EDIT_COUNT):
        with faults.crash_hosts(cluster, edit_job(cluster, generator)):
            cluster.wait_for_progress()
        for _ in range(FAULTS_PER_EDIT):
            fault = generator.choice([faults.crash_hosts, faults.pause_hosts])
            hosts = generator.choice(cluster.coordinators), generator.choice(cluster.machines)
            with fault(cluster, *hosts):
                cluster.wait_for_status()
        cluster.wait_for_all_machines()
    cluster.finish()


@pytest.mark.slow
def test_edit_after_an_overflow_ends_as_a_new_run_does(create_train_run):
    run = create_train_run(OVERFLOWING)
    step = run.train_to_exit(1, expected_exit_code=3)["step"]
    run.write_job(replace(OVERFLOWING, exclusions=((1, OVERFLOWING.record_count, step + 1),)))
    assert run.train_to_exit(1, "--until-step", step + 1)["step"] == step + 1
    run.check_promises(allows_overflow=True)
