"""Workers of several threads that are killed and paused while other processes load their cores."""

import os
import random
import signal
import sys
import time

import pytest

from tests.faults import faults
from tests.faults.disks import assert_no_worker_errors
from tests.faults.recomputation import repeat_with_recomputation
from tests.faults.scenario import FAILURE_TIMEOUT_S
from tests.faults.workloads import Workload

pytestmark = pytest.mark.slow

# Enough samples, rows and chunks for each parallel kernel to have several tasks.
PARALLEL = Workload(batch_size=1024, cardinalities=(50, 20_000), hidden_sizes=(520, 300))
SHAPES = {
    # The only computing worker always runs the next forward pass before a step commits.
    "one-trainer": {
        "machine_count": 3,
        "thread_count": 3,
        "holder_only_machines": ("machine-1", "machine-2"),
    },
    # With three replicas, every worker would hold every chunk and none would gather differences.
    "task-threads": {"machine_count": 3, "thread_count": 3, "options": ("--replicas", 2)},
    # From four workers on, one thread runs the tasks and sockets, and the others only kernels.
    "kernel-threads": {"machine_count": 3, "thread_count": 2, "workers_per_machine": 2},
}
ROUND_COUNT = 12
MAX_LOAD_PROCESS_COUNT = 2


def start_processor_load(scenario):
    for index in range(min(MAX_LOAD_PROCESS_COUNT, len(os.sched_getaffinity(0)) // 2)):
        scenario.start_process(f"load-{index}", "hub", [sys.executable, "-c", "while True: pass"])


def finish_without_errors(cluster):
    cluster.finish()
    assert_no_worker_errors(cluster.get_directory("coordinator-0"))


def list_step_failpoints(shape):
    """Return failpoints that each step reaches. The only computing worker receives no sums."""
    names = ["reduce", "update", "sparse"] + ["replicate", "gather"] * (shape != "one-trainer")
    failpoints = [f"ring.{name}@machine-0" for name in names] + ["step.before_commit@machine-0"]
    # Which computing machines receive a total is up to the placement and the tiling.
    failpoints.append("ring.replicate@machine-1" if shape == "one-trainer" else "ring.replicate")
    holder_names = ["ring.update", "ring.summary", "step.before_commit"]
    return failpoints + [f"{name}@machine-1" for name in holder_names]


@pytest.mark.parametrize(
    ("action", "failpoint_slice"),
    [
        pytest.param("kill", slice(None), id="kill"),
        # A machine that keeps timing out is quarantined for minutes, so each slice has few pauses.
        *(pytest.param("pause", slice(start, None, 3), id=f"pause-{start}") for start in range(3)),
        pytest.param("pause", slice(None), id="pause", marks=pytest.mark.scale),
    ],
)
@pytest.mark.parametrize("shape", SHAPES)
def test_worker_fails_in_each_phase_of_a_step(start_cluster, shape, action, failpoint_slice):
    cluster = start_cluster(PARALLEL, **SHAPES[shape])
    start_processor_load(cluster)
    for failpoint in list_step_failpoints(shape)[failpoint_slice]:
        cluster.arm_failpoint(failpoint, f"{action} 2")
        cluster.wait_for_failpoint(failpoint)
        if action == "pause":
            time.sleep(1.5 * FAILURE_TIMEOUT_S)
            cluster.signal_hosts(signal.SIGCONT, cluster.machines)
        cluster.wait_for_all_machines()
    finish_without_errors(cluster)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("shape", SHAPES)
@repeat_with_recomputation()
def test_machines_are_killed_and_paused_at_random_times(start_cluster, shape, seed):
    """Signals also land inside kernels, which have no failpoints."""
    generator = random.Random(seed)
    cluster = start_cluster(PARALLEL, **SHAPES[shape])
    start_processor_load(cluster)
    for _ in range(ROUND_COUNT):
        machines = generator.sample(cluster.machines, generator.randint(1, 2))
        time.sleep(generator.uniform(0, 0.2))
        if generator.random() < 0.5:
            cluster.kill_hosts(*machines)
            cluster.start_hosts(*machines)
        else:
            with faults.pause_hosts(cluster, *machines):
                time.sleep(generator.uniform(0, 2 * FAILURE_TIMEOUT_S))
        cluster.wait_for_progress()
    finish_without_errors(cluster)


def test_speculative_pass_is_discarded_when_the_slices_change(start_cluster):
    """A forward pass over the whole batch must not carry over into a generation with two slices."""
    cluster = start_cluster(
        PARALLEL, machine_count=3, thread_count=2, holder_only_machines=("machine-2",)
    )
    start_processor_load(cluster)
    for machine in ("machine-0", "machine-1") * 2:
        cluster.kill_hosts(machine)
        cluster.wait_for_all_machines()
        cluster.start_hosts(machine)
        cluster.wait_for_all_machines()
    finish_without_errors(cluster)


def test_speculative_pass_over_several_micro_batches_is_discarded(create_train_run):
    """All micro-batches but the last are summed in the forward pass, so an abort leaves sums."""
    workload = Workload(batch_size=140_000, record_count=1_000_003, hidden_sizes=(32,))
    run = create_train_run(workload)
    run.start(1, "--threads", 2)
    for name in ("ring.update", "ring.summary", "step.before_commit"):
        run.wait_for_progress(state="running", machine_count=2)
        run.arm_failpoint(f"{name}@machine-1", "kill")
        run.wait_for_failpoint(f"{name}@machine-1")
    run.wait_for_progress(state="running", machine_count=2)
    run.terminate()
    run.check_promises()
    assert_no_worker_errors(run.run_directory / "coordinator")
