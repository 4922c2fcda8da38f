"""Every kind of fault in one run, while clients read by URL, by directory and from the backup."""

import contextlib
import itertools
import random
import signal
import time
from dataclasses import replace

import pytest

from exactring.step.dense.waves import MIN_FORWARD_WAVE_PRODUCT_COUNT
from exactring.storage.directories.machine_record import read_machine_record
from tests.faults import faults
from tests.faults.bit_flips import flip_resident_bit
from tests.faults.cluster import Cluster
from tests.faults.disks import assert_no_worker_errors, inspect_bundle, list_events
from tests.faults.processes import TIMEOUT_S
from tests.faults.recomputation import repeat_with_recomputation
from tests.faults.validate import Reference, find_last_step, split_into_runs, validate_record
from tests.faults.workloads import Workload
from tests.support.faults.object_store_faults import damage_cache, upload_dataset
from tests.support.s3_server import BUCKET, S3Server, requires_s3
from tests.support.waiting import wait_until

FAILURE_TIMEOUT_S = 3.0
OPTIONS = ("--failure-timeout", FAILURE_TIMEOUT_S, "--archive-interval", 100)
FLIP_COUNT = 20
HANDOVER_COUNT = 8
ZONES = {f"machine-{index}": "abc"[index % 3] for index in range(99)}
OVERLAPPED = Workload(
    numerics_version=2,
    batch_size=16_384,
    record_count=1_000_003,
    cardinalities=(50, 20_000),
    hidden_sizes=(1030, 1600, 1030),
)


def list_running_machines(cluster, zone=None):
    machines = [machine for machine in cluster.machines if machine in cluster.processes]
    return [machine for machine in machines if zone in (None, ZONES[machine])]


def add_machines(cluster, machine_count):
    first_index = len(cluster.machines)
    machines = [f"machine-{first_index + index}" for index in range(machine_count)]
    cluster.start_hosts(*machines)


def destroy_hosts(cluster, *hosts):
    cluster.kill_hosts(*hosts)
    for host in hosts:
        faults.wipe_disk(cluster, host)


def hold_fault(cluster, generator, fault, *hosts):
    with fault(cluster, *hosts):
        time.sleep(generator.uniform(0.5, 2) * FAILURE_TIMEOUT_S)


def send_sigterm(cluster, *machines):
    cluster.log_fault(f"SIGTERM {' '.join(machines)}")
    for machine in machines:
        cluster.processes[machine].leader.terminate()


def terminate_machines(cluster, *machines):
    send_sigterm(cluster, *machines)
    cluster.remove_terminated_machines(*machines)


def flip_memory_bits(cluster, generator, machine):
    cluster.log_fault(f"flip {FLIP_COUNT} bits in the workers of {machine}")
    group = cluster.processes[machine]
    for _ in range(FLIP_COUNT):
        with contextlib.suppress(OSError, IndexError):  # a flip may have ended the worker
            pids = sorted(set(group.list_pids()) - {group.leader.pid})
            flip_resident_bit(generator.choice(pids), generator)
        time.sleep(0.1)


def retire_missing_voters(cluster, destroyed_machines):
    """With an old store, the leader publishes no step until the destroyed voters are retired."""
    status = cluster.wait_for_status(
        lambda status: set() < set(status["missing_machines"]) <= set(destroyed_machines),
        state="paused",
        step=None,
    )
    assert "Every voter is needed" in status["reason"]
    cluster.assert_no_progress()
    cluster.wait_for_status(state="paused", step=None, missing_machines=status["missing_machines"])
    cluster.run_product("retire", cluster.urls, *status["missing_machines"])


def resume_from_backup(cluster, backup):
    """Destroy every host, and train on three new machines."""
    cluster.wait_for_status(lambda status: status["backup_step"])
    destroy_hosts(cluster, *cluster.processes.keys() & cluster.hosts)
    cluster.log_resumption()
    cluster.job_path = backup
    cluster.start_hosts("coordinator-0", options=("--resume",))
    add_machines(cluster, 3)
    cluster.wait_for_all_machines()


def has_cached_all_shards(cluster, dataset):
    """Return whether the caches together hold all records of dataset, and no damaged shard."""
    records, shard_sizes = (dataset / "records.bin").read_bytes(), {}
    for path in cluster.directory.glob("machine-*/data/shards/*.shard"):
        with contextlib.suppress(FileNotFoundError):  # the shard has moved to another machine
            if (shard := path.read_bytes()) not in records:
                return False
            shard_sizes[path.name] = len(shard)
    return sum(shard_sizes.values()) == len(records)


def count_switches(cluster, run_name):
    path = cluster.get_directory("coordinator-0").with_name(run_name) / "events.jsonl"
    return path.read_text().count('"run_switched"') if path.exists() else 0


def finish_with_export(cluster):
    """Machines that failed repeatedly may be quarantined for minutes, so do not wait for all."""
    cluster.wait_for_progress(state="running")
    cluster.run_product("export", cluster.urls, "--output", cluster.directory / "bundle")
    cluster.stop()
    cluster.processes.pop("command-readers").kill()
    cluster.check_promises()


@pytest.mark.parametrize(("numerics_version", "seed"), [(1, 1), (2, 2), (2, 1210)])
@repeat_with_recomputation(pytest.mark.scale)
def test_three_zones_through_every_fault_and_a_total_loss(create_scenario, numerics_version, seed):
    generator = random.Random(seed)
    workload = Workload(numerics_version=numerics_version, batch_size=1100)
    cluster = create_scenario(Cluster, workload, machine_count=9, zones=ZONES, is_isolated=True)
    backup = cluster.directory / "backup"
    cluster.options += (*OPTIONS, "--backup", backup, "--backup-interval", 3)
    for machine in cluster.machines:
        cluster.network.mount_disk(machine, cluster.directory / machine)
    cluster.start()
    cluster.start_command_readers(
        cluster.urls, cluster.directory / "coordinator-0/data", backup=backup
    )
    faults.snapshot_disk(cluster, "coordinator-0")
    with faults.isolate_hosts(cluster, *list_running_machines(cluster, "a")):
        cluster.wait_for_progress()
        hold_fault(cluster, generator, faults.pause_hosts, "coordinator-0", "machine-1")
    cluster.wait_for_all_machines()
    zone_machines = list_running_machines(cluster, "b")
    cluster.kill_hosts("coordinator-0", *zone_machines)
    cluster.start_hosts("coordinator-0")
    cluster.wait_for_progress()  # with an intact store, the loss of a zone needs no `retire`
    cluster.start_hosts(*zone_machines)
    cluster.wait_for_all_machines()
    with faults.power_off_hosts(cluster, *cluster.machines):
        cluster.audit_machines()
    cluster.wait_for_all_machines()
    with faults.crash_hosts(cluster, "coordinator-0"):
        faults.restore_disk(cluster, "coordinator-0")
        destroy_hosts(cluster, *zone_machines)
        time.sleep(FAILURE_TIMEOUT_S)
    retire_missing_voters(cluster, zone_machines)
    cluster.wait_for_progress()
    add_machines(cluster, 3)
    flip_memory_bits(cluster, generator, "machine-2")
    cluster.wait_for_progress()
    for zone in "ca":
        terminate_machines(cluster, *list_running_machines(cluster, zone))
        add_machines(cluster, 3)
        cluster.wait_for_all_machines()
    resume_from_backup(cluster, backup)
    finish_with_export(cluster)


@requires_s3
@pytest.mark.parametrize("numerics_version", [1, 2])
@pytest.mark.scale
def test_dataset_and_backup_in_a_failing_object_store(
    create_scenario, tmp_path, monkeypatch, numerics_version
):
    generator, backup = random.Random(numerics_version), f"s3://{BUCKET}/backup"
    with S3Server(tmp_path / "s3") as server:
        server.configure_clients(monkeypatch)
        dataset = upload_dataset(server, tmp_path, format_version=numerics_version)
        local = Workload(dataset=dataset, batch_size=1100, numerics_version=numerics_version)
        options = (*OPTIONS, "--backup", backup, "--backup-interval", 2)
        remote = replace(local, dataset=f"s3://{BUCKET}/dataset")
        cluster = create_scenario(Cluster, remote, machine_count=4, options=options)
        cluster.workload = local
        cluster.start()
        runs = cluster.urls, cluster.get_directory("machine-3")
        cluster.start_command_readers(*runs, backup=backup)
        for machine, fault in (
            ("machine-0", faults.crash_hosts),
            ("machine-1", faults.pause_hosts),
        ):
            cluster.wait_for_all_machines()
            wait_until(lambda: has_cached_all_shards(cluster, dataset), TIMEOUT_S)
            server.is_down = True
            cluster.log_fault("object store: down")
            hold_fault(cluster, generator, fault, machine)
            add_machines(cluster, 1)
            cluster.wait_for_progress()
            server.is_down = False
            cluster.log_fault("object store: loses requests and responses")
            outcomes = [None] * 12 + ["drop_request", "drop_response", (503, "SlowDown")]
            server.inject_fault = lambda _, outcomes=outcomes: random.choice(outcomes)
            with faults.crash_hosts(cluster, "machine-2"):
                damage_cache(cluster, "machine-2", generator)
            step = cluster.wait_for_progress()["step"]
            cluster.wait_for_status(lambda status, step=step: (status["backup_step"] or 0) > step)
        resume_from_backup(cluster, backup)
        finish_with_export(cluster)


@pytest.mark.scale
def test_faults_while_the_next_forward_pass_overlaps_the_collective(start_cluster):
    sizes, thread_count, machine_count = OVERLAPPED.hidden_sizes, 4, 3
    product_count = OVERLAPPED.batch_size * sizes[1] * (sizes[0] + sizes[2])
    assert product_count // (thread_count * machine_count) > 2 * MIN_FORWARD_WAVE_PRODUCT_COUNT
    generator, options = random.Random(0), (*OPTIONS, "--replicas", 2)
    cluster = start_cluster(
        OVERLAPPED, machine_count=machine_count, thread_count=thread_count, options=options
    )
    cluster.start_command_readers(cluster.urls)
    phases = ["ring.gather", "ring.update", "ring.summary", "step.before_commit", "ring.reduce"]
    for index, phase in enumerate(phases):
        machine = list_running_machines(cluster)[0]
        cluster.arm_failpoint(f"{phase}@{machine}", f"{('kill', 'pause')[index % 2]} 2")
        cluster.wait_for_failpoint(f"{phase}@{machine}")
        cluster.wait_for_progress()
        cluster.signal_hosts(signal.SIGCONT, [machine])
        cluster.wait_for_all_machines()
        time.sleep(generator.uniform(0, 0.5))
        (terminate_machines if index % 2 else destroy_hosts)(cluster, machine)
        add_machines(cluster, 1)
        cluster.wait_for_all_machines()
    finish_with_export(cluster)
    assert_no_worker_errors(cluster.get_directory("coordinator-0"))
    assert {event["source"] for event in list_events(cluster, "generation_started")[1:]} == {
        "memory"
    }


@pytest.mark.parametrize("seed", [0, 1, 1209])
@pytest.mark.scale
def test_other_faults_interrupt_handovers(create_scenario, seed):
    """A machine that has exited after SIGTERM loses its disk, so every archive must have moved."""
    generator = random.Random(seed)
    workload = Workload(
        numerics_version=1 + seed % 2, batch_size=1100, cardinalities=(50, 4200, 60_000)
    )
    cluster = create_scenario(
        Cluster, workload, machine_count=9, zones=ZONES, is_isolated=True, options=OPTIONS
    )
    cluster.start()
    cluster.start_command_readers(cluster.urls)
    cluster.wait_for_step(101)
    for _ in range(HANDOVER_COUNT):
        machines = list_running_machines(cluster)
        joined = [
            name for name in machines if read_machine_record(cluster.get_directory(name)).generation
        ]
        leaving = generator.sample(joined, min(len(joined) - 2, generator.randint(1, 4)))
        staying = [machine for machine in joined if machine not in leaving]
        target = generator.choice(["coordinator-0", generator.choice(staying)])
        fault = generator.choice([faults.crash_hosts, faults.pause_hosts, faults.isolate_hosts])
        send_sigterm(cluster, *leaving)
        time.sleep(generator.uniform(0, 0.8))
        hold_fault(cluster, generator, fault, target)
        cluster.remove_terminated_machines(*leaving)
        add_machines(cluster, len(leaving))
        cluster.wait_for_progress()
    finish_with_export(cluster)
    assert_no_worker_errors(cluster.get_directory("coordinator-0"))
    checkpoints = inspect_bundle(cluster.directory / "bundle")["checkpoints"]
    steps = {item["step"] for item in checkpoints}
    assert steps >= set(range(100, max(steps), 100))


@pytest.mark.scale
def test_machines_lose_power_while_they_switch_to_the_next_job_and_back(start_cluster, references):
    generator, names = random.Random(0), ["data", "second", "data", "third", "second"]
    workloads = {
        name: Workload(numerics_version=1 + index % 2, batch_size=96 + index)
        for index, name in enumerate(names[:2] + names[3:4])
    }
    cluster = start_cluster(workloads["data"], is_isolated=True, mounts_disks=True)
    final_statuses = {}
    for name, next_name in itertools.pairwise(names):
        cluster.run_product("stop", cluster.urls)
        final_statuses[name] = cluster.wait_for_status(state="stopped")
        cluster.kill_hosts("coordinator-0")
        cluster.log_resumption()
        cluster.write_job(workloads[next_name])
        run_directory = cluster.directory / "coordinator-0" / next_name
        switch_count = count_switches(cluster, next_name)
        cluster.start_hosts("coordinator-0", options=("--run-dir", run_directory))
        wait_until(lambda n=next_name, c=switch_count: count_switches(cluster, n) > c, TIMEOUT_S)
        machines = generator.sample(cluster.machines, 3)
        faults.cut_power(cluster, *machines)
        cluster.start_hosts(*machines)
        status = cluster.wait_for_status(lambda status: status["step"] is not None)
        if earlier := final_statuses.get(next_name):
            assert status["run_id"] == earlier["run_id"] and status["step"] >= earlier["step"]
        cluster.wait_for_all_machines()
    cluster.stop()
    for name, events in zip(names, split_into_runs(cluster.read_record()), strict=True):
        reference = references.load_reference(workloads[name], find_last_step(events))
        assert validate_record(events, reference) == []


@pytest.mark.scale
def test_parallel_replay_publishes_only_a_growing_verified_prefix(create_scenario):
    workload = Workload(numerics_version=2, steps=2400, batch_size=4096)
    cluster = create_scenario(Cluster, workload, machine_count=3, options=OPTIONS)
    run, bundle = cluster.directory / "run", cluster.directory / "replayed"
    cluster.run_product("train", cluster.job_path, "--run-dir", run, "--archive-interval", 100)
    cluster.run_product("export", run, "--output", bundle)
    cluster.job_path = bundle
    cluster.start_readers(cluster.urls)
    cluster.start_hosts(*cluster.hosts)
    for index, host in enumerate(("coordinator-0", "machine-0", "coordinator-0", "machine-1")):
        cluster.wait_for_step(1 + 300 * index)
        cluster.kill_hosts(host)
        cluster.start_hosts(host)
    cluster.wait_for_status(state="finished", step=workload.steps)
    reference = Reference((bundle / "ledger.jsonl").read_bytes())
    reads = [read for read in cluster.read_record() if read.get("request") != "checkpoint"]
    messages = {violation.message for violation in validate_record(reads, reference)}
    assert messages <= {"running with too few workers"}  # an interval needs only one machine
