"""Seeded sequences of overlapping faults on every kind of host."""

import contextlib
import os
import random
import signal
import time

import pytest

from tests.faults import faults
from tests.faults.disks import assert_no_worker_errors
from tests.faults.recomputation import repeat_with_recomputation
from tests.faults.scenario import FAILURE_TIMEOUT_S
from tests.faults.workloads import Workload

ROUND_COUNT = 10
WORKER_SIGNAL_COUNT = 40


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(seed, marks=pytest.mark.slow if seed < 2 else pytest.mark.scale)
        for seed in range(16)
    ],
)
@repeat_with_recomputation()
def test_random_faults(start_cluster, seed):
    generator = random.Random(seed)
    cluster = start_cluster(
        machine_count=5, coordinator_count=3, min_workers=3, is_isolated=True, mounts_disks=True
    )
    for _ in range(ROUND_COUNT):
        hosts = generator.sample(cluster.hosts, 6)
        with contextlib.ExitStack() as stack:
            for targets in (hosts[: generator.randint(1, 3)], hosts[3 : generator.randint(4, 6)]):
                stack.enter_context(generator.choice(faults.TRANSIENT_FAULTS)(cluster, *targets))
                time.sleep(generator.uniform(0, 2 * FAILURE_TIMEOUT_S))
        if generator.random() < 0.5:
            cluster.wait_for_progress()
    cluster.finish()


def signal_process(pid, signal_number):
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal_number)


@pytest.mark.scale
@pytest.mark.parametrize("seed", range(4))
def test_single_workers_fail_while_large_tables_move(start_cluster, seed):
    """Signals land in prefetches, row fetches and writes to the compute weights.

    The tables are too large to move before a generation, and a step changes many of their rows.
    """
    generator = random.Random(seed)
    workload = Workload(
        numerics_version=1 + seed % 2,
        batch_size=1100,
        record_count=1_000_003,
        cardinalities=(50, 4200, 200_000, 300_000),
        optimizer="learning_rate = 0.01",
    )
    cluster = start_cluster(
        workload, machine_count=5, workers_per_machine=2, options=("--save-interval", 0.5)
    )
    for index in range(WORKER_SIGNAL_COUNT):
        machine = generator.choice(cluster.machines)
        group = cluster.processes[machine]
        pids = sorted(set(group.list_pids()) - {group.leader.pid})
        action = generator.choice(["crash", "kill", "pause"])
        if action == "crash" or not pids:
            with faults.crash_hosts(cluster, machine):
                time.sleep(generator.uniform(0, 2 * FAILURE_TIMEOUT_S))
        else:
            pid = generator.choice(pids)
            cluster.log_fault(f"{action} process {pid} of {machine}")
            signal_process(pid, signal.SIGKILL if action == "kill" else signal.SIGSTOP)
            time.sleep(generator.uniform(0, 2 * FAILURE_TIMEOUT_S))
            group.send_signal(signal.SIGCONT)
        if index % 5 == 4:
            cluster.wait_for_progress()
    cluster.finish()
    assert_no_worker_errors(cluster.get_directory("coordinator-0"))
