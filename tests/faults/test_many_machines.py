"""Overlapping faults on more machines than voters, with both numerics versions."""

import contextlib
import json
import random
import time
from collections import Counter
from dataclasses import replace
from operator import itemgetter

import pytest

from tests.faults import faults
from tests.faults.cluster import Cluster
from tests.faults.disks import assert_no_worker_errors, read_event_log
from tests.faults.processes import PRODUCT, run_command
from tests.faults.workloads import Workload

pytestmark = pytest.mark.scale

MACHINE_COUNT, MULTI_WORKER_MACHINE_COUNT = 20, 4
ROUND_COUNT = 12
FAILURE_TIMEOUT_S = 4.0
OPTIONS = ("--failure-timeout", FAILURE_TIMEOUT_S, "--archive-interval", 100)
# The layers are so wide that workers exchange factors, and the keys so many that they fetch rows.
VERSION_1 = Workload(
    steps=100_000, batch_size=420, cardinalities=(50,) * 8 + (4200,) * 2, hidden_sizes=(1030, 520)
)
VERSION_2 = replace(VERSION_1, numerics_version=2, model="level_table_width = 3\ndropout = 0.1")


def start_mixed_cluster(create_scenario, workload, **options):
    cluster = create_scenario(
        Cluster, workload, machine_count=MACHINE_COUNT, options=OPTIONS, **options
    )
    cluster.worker_counts = dict.fromkeys(cluster.machines[:MULTI_WORKER_MACHINE_COUNT], 3)
    cluster.start()
    return cluster


def choose_targets(cluster, generator):
    """Return the leader, a minority or majority of the voters, or any few hosts."""
    voters = faults.list_voters(cluster)
    return generator.choice(
        [
            [faults.find_leader(cluster)],
            generator.sample(voters, min(len(voters), generator.choice([3, 6, 9]))),
            generator.sample(cluster.hosts, generator.randint(1, 4)),
        ]
    )


def inject_overlapping_faults(cluster, generator):
    first = choose_targets(cluster, generator)
    second = [host for host in choose_targets(cluster, generator) if host not in first]
    with contextlib.ExitStack() as stack:
        for targets in filter(None, (first, second)):
            stack.enter_context(generator.choice(faults.TRANSIENT_FAULTS)(cluster, *targets))
            time.sleep(generator.uniform(0, 2 * FAILURE_TIMEOUT_S))


def replace_disk(cluster, machine, change_disk):
    """Change the disk while no leader runs, so that the next one must ask this machine."""
    with faults.power_off_hosts(cluster, machine, faults.find_leader(cluster)):
        change_disk(cluster, machine)


def list_leader_directories(cluster):
    """A coordinator that has never led has no event log."""
    directories = map(cluster.get_directory, cluster.coordinators)
    return [directory for directory in directories if (directory / "events.jsonl").exists()]


def audit_after_outage(cluster):
    """Cut all power during training. The run must resume from a disk, not from step 0."""
    with faults.power_off_hosts(cluster, *cluster.hosts):
        cluster.audit_machines()
        outage_time = time.time()
    cluster.wait_for_progress()
    starts = [
        (event["time"], event["source"])
        for directory in list_leader_directories(cluster)
        for event in read_event_log(directory)
        if event["event"] == "generation_started" and event["time"] > outage_time
    ]
    assert min(starts)[1] == "disk"


def check_export(cluster):
    """An export during training must be a valid bundle of a step of the ledger."""
    bundle = cluster.directory / "bundle"
    cluster.run_product("export", cluster.urls, "--output", bundle)
    run_command(*PRODUCT, "verify", bundle)
    ledger = cluster.run_product("ledger", cluster.urls, "--json").stdout
    exported = run_command(*PRODUCT, "ledger", bundle, "--json").stdout
    assert json.loads(exported.splitlines()[-1])["step"] > 0 and ledger.startswith(exported)


def check_retained_copies(cluster):
    """After a stop, every chunk of the last save and of each archive is on three machines."""
    *_, audit = (event for event in cluster.read_record() if event["kind"] == "audit")
    disks = audit["disks"]
    record = max((disk["record"] for disk in disks if disk["record"]), key=itemgetter("step"))
    chunk_count = sum(tensor[-1] for tensor in disks[0]["tensors"])
    for retained in [*record["archives"], record["recent_saves"][-1]]:
        checkpoints = (item for disk in disks for item in disk["checkpoints"])
        copy_counts = Counter(
            key
            for item in checkpoints
            if item["step"] == retained["step"]
            for key in item["chunks"]
        )
        assert len(copy_counts) == chunk_count and min(copy_counts.values()) >= 3, retained


@pytest.mark.parametrize("seed", range(4))
def test_random_faults_on_voters_and_non_voters(create_scenario, seed):
    generator = random.Random(seed)
    cluster = start_mixed_cluster(
        create_scenario,
        (VERSION_1, VERSION_2)[seed % 2],
        coordinator_count=3,
        min_workers=8,
        is_isolated=True,
        mounts_disks=True,
    )
    restored = generator.choice(faults.list_voters(cluster))
    faults.snapshot_disk(cluster, restored)
    for round_index in range(ROUND_COUNT):
        inject_overlapping_faults(cluster, generator)
        if round_index % 2:
            cluster.wait_for_progress()
        if round_index == 3:
            replace_disk(cluster, restored, faults.restore_disk)
        elif round_index == 7:
            replace_disk(cluster, generator.choice(faults.list_voters(cluster)), faults.wipe_disk)
        elif round_index % 4 == 1:
            audit_after_outage(cluster)
    cluster.wait_for_all_machines()
    check_export(cluster)
    cluster.finish()
    check_retained_copies(cluster)
    for directory in list_leader_directories(cluster):
        assert_no_worker_errors(directory)


def test_voters_are_lost_permanently_in_waves_during_training(create_scenario):
    """Three waves of five are all of the first voters. No wave needs `retire`."""
    cluster = start_mixed_cluster(create_scenario, VERSION_2)
    voters = faults.list_voters(cluster)
    for first_index in range(0, len(voters), 5):
        cluster.kill_hosts(*voters[first_index : first_index + 5])
        cluster.wait_for_all_machines()
    with faults.crash_hosts(cluster, "coordinator-0"):
        faults.wipe_disk(cluster, "coordinator-0")
    cluster.finish()


@pytest.mark.parametrize("remedy", ["retire", "empty-disks"])
def test_all_voters_are_lost_during_training_and_the_store_is_not(create_scenario, remedy):
    """The non-voters' ledgers are behind the published step, and no reader may see them."""
    cluster = start_mixed_cluster(create_scenario, VERSION_1)
    voters = faults.list_voters(cluster)
    cluster.kill_hosts("coordinator-0", *voters)
    for machine in voters:
        faults.wipe_disk(cluster, machine)
    (cluster.get_directory("coordinator-0") / "history/state.json").unlink()
    cluster.start_hosts("coordinator-0")
    cluster.wait_for_status(state="paused", step=None)
    if remedy == "empty-disks":  # their names are no proof that no other coordinator has led
        cluster.start_hosts(*voters)
        cluster.wait_for_status(lambda status: "withheld" in (status["reason"] or ""), step=None)
        cluster.assert_no_progress()
    cluster.run_product("retire", cluster.urls, *voters)
    cluster.finish()
