"""A worker or coordinator that is killed or paused at each phase of a step, save and recovery."""

import signal

import pytest

from tests.faults.disks import read_event_log
from tests.faults.workloads import Workload
from tests.support.faults.failpoints import trigger_failpoint
from tests.support.waiting import wait_until

TARGET_WORKER = "machine-1.0"
MAX_SEGMENT_COUNT = 9  # Workload has nine dense chunks
RING_FAILPOINTS = [
    "ring.reduce",
    "ring.replicate",
    "ring.update",
    "ring.gather",
    "ring.sparse",
    "ring.summary",
    "ring.result",
]


@pytest.mark.slow
@pytest.mark.parametrize("failpoint", RING_FAILPOINTS)
@pytest.mark.parametrize(
    "options",
    [
        ("--machines", 4, "--flat-ring"),
        ("--machines", 2),
        ("--machines", 4),
        ("--machines", 4, "--collective", "direct"),
    ],
    ids=["flat", "nested", "ring", "direct"],
)
def test_worker_is_killed_at_each_hop(create_train_run, options, failpoint):
    kill_at_each_hop(create_train_run(), options, failpoint)


@pytest.mark.slow
@pytest.mark.parametrize("failpoint", ["ring.factors", "ring.reduce"])
def test_worker_is_killed_at_each_hop_of_a_factor_exchange(create_train_run, failpoint):
    """With so few samples for such wide layers, the workers exchange factors."""
    run = create_train_run(Workload(hidden_sizes=(1030, 770)))
    kill_at_each_hop(run, ("--machines", 2), failpoint)


def kill_at_each_hop(run, options, failpoint):
    """A worker meets each segment at another hop, so its n-th hit in a step selects the hop."""
    run.start(4, *options)
    # Which workers of a machine hold replicas is up to the placement.
    name = f"{failpoint}@{'machine-1' if failpoint == 'ring.replicate' else TARGET_WORKER}"
    is_once_per_step = failpoint in ("ring.summary", "ring.result")
    for skip_count in range(2 if is_once_per_step else MAX_SEGMENT_COUNT):
        run.wait_for_step(run.find_highest_step() + 1, state="running", worker_count=4)
        trigger_failpoint(run, f"step.before_commit@{TARGET_WORKER}", "pause")
        wait_until(run.processes["train"].has_stopped_process)
        run.arm_failpoint(name, f"kill {skip_count}")
        run.processes["train"].send_signal(signal.SIGCONT)
        run.wait_for_failpoint(name)
    run.wait_for_progress(worker_count=4)
    run.terminate()
    run.check_promises()
    events = read_event_log(run.run_directory / "coordinator")
    sources = [event["source"] for event in events if event["event"] == "generation_started"]
    assert set(sources[sources.index("memory") :]) == {"memory"}  # no save was needed


@pytest.mark.slow
@pytest.mark.parametrize("action", ["kill", "pause"])
@pytest.mark.parametrize(
    # One machine that fails six times in a row is quarantined for minutes.
    "machine_indices",
    ["012012", pytest.param("111111", marks=pytest.mark.scale)],
)
def test_worker_fails_at_each_phase_of_a_save(start_cluster, action, machine_indices):
    cluster = start_cluster(machine_count=3, workers_per_machine=2)
    machines = [f"machine-{index}" for index in machine_indices]
    phases = [
        ("step.before_commit", 0),
        ("save.write_chunk", 1),
        ("disk.fsync", 0),
        ("save.before_report", 0),
        ("commit.before_store", 0),
        ("commit.after_store", 0),
    ]
    for (failpoint, skip_count), machine in zip(phases, machines, strict=True):
        trigger_failpoint(cluster, f"{failpoint}@{machine}", f"{action} {skip_count}")
        cluster.wait_for_progress()
        cluster.signal_hosts(signal.SIGCONT, [machine])
        cluster.wait_for_all_machines()
    cluster.finish()


@pytest.mark.slow
@pytest.mark.parametrize("action", ["kill", "pause"])
def test_worker_fails_during_a_recovery(start_cluster, action):
    cluster = start_cluster(machine_count=4)
    for failpoint in [
        "recovery.report@machine-2",
        "recovery.fetch",
        "recovery.serve",
        "recovery.connect@machine-2",
        "ring.repair",
    ]:
        cluster.arm_failpoint(failpoint, action)
        trigger_failpoint(cluster, "ring.gather@machine-0")
        cluster.wait_for_failpoint(failpoint)
        cluster.wait_for_progress()
        cluster.signal_hosts(signal.SIGCONT, cluster.machines)
        cluster.wait_for_all_machines()
    cluster.finish()


@pytest.mark.slow
@pytest.mark.parametrize("coordinator_count", [1, 3], ids=["sqlite", "etcd"])
def test_leader_is_killed_while_it_publishes(start_cluster, coordinator_count):
    cluster = start_cluster(machine_count=3, coordinator_count=coordinator_count)
    for failpoint in ("coordinator.before_record", "coordinator.after_record"):
        trigger_failpoint(cluster, failpoint)
        (leader,) = wait_until(
            lambda: [
                host for host in cluster.coordinators if not cluster.processes[host].list_pids()
            ]
        )
        cluster.kill_hosts(leader)
        if coordinator_count > 1:
            cluster.wait_for_all_machines()
        cluster.start_hosts(leader)
        cluster.wait_for_all_machines()
    cluster.finish()


@pytest.mark.slow
@pytest.mark.parametrize("skip_count", range(6))
def test_new_run_is_killed_at_one_of_its_first_fsyncs(create_train_run, skip_count):
    run = create_train_run(Workload(steps=50))
    failpoint = "disk.fsync@machine-1"
    run.arm_failpoint(failpoint, f"pause {skip_count}")
    run.start(2, "--failure-timeout", 60)
    run.wait_for_failpoint(failpoint)
    run.kill_all_processes()
    assert run.train_to_exit(3)["state"] == "finished"
    run.check_promises()


@pytest.mark.scale
def test_worker_is_killed_halfway_through_a_flat_ring_of_512(create_train_run):
    run = create_train_run(Workload(batch_size=4096))
    run.start(512, "--machines", 8, "--flat-ring", "--failure-timeout", 30)
    for failpoint in ("ring.reduce", "ring.gather"):
        run.wait_for_progress(worker_count=512)
        trigger_failpoint(run, f"{failpoint}@machine-4.0", "kill 2")  # rank 256
    run.wait_for_progress(worker_count=512)
    run.terminate()
    run.check_promises()
