"""Voters of an inactive run get SIGTERM before the next job has published a record."""

from contextlib import ExitStack

import pytest

from exactring.storage.directories.stored_runs import is_run_exported
from tests.support.cli.planned_leaves import ProcessCluster, terminate_process
from tests.support.commands import COMMAND_TIMEOUT_S, start_machine, wait_for_status
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


@pytest.fixture
def stack():
    with ExitStack() as stack:
        yield stack


def test_voters_wait_for_the_record_that_moves_their_votes(tmp_path, stack):
    cluster = ProcessCluster(tmp_path, stack)
    terminate_process(cluster.train_until_step(25, "ab"))
    coordinator = cluster.start_coordinator("--min-workers", 5, "--failure-timeout", 15, seed=2)
    for name in "cd":
        cluster.machines[name] = start_machine(stack, cluster.url, tmp_path / name)
    wait_for_status(cluster.url, lambda status: status.machine_count == 4)
    for name in "ab":
        cluster.machines[name].terminate()
    wait_until(lambda: len(list(tmp_path.glob("[cd]/runs/*"))) == 2, COMMAND_TIMEOUT_S)
    cluster.start_machines("e", "--workers", 3, "--threads", 1)
    cluster.remove_machines("ab")
    terminate_process(coordinator)
    cluster.train_until_step(26)
    assert cluster.export_steps() == [10, 20, 26]


def test_voters_of_an_exported_run_keep_their_votes_in_the_run_that_it_adopted(tmp_path, stack):
    cluster = ProcessCluster(tmp_path, stack)
    terminate_process(cluster.train_until_step(25, "ab"))
    coordinator = cluster.train_until_step(5, "cde", seed=2)
    cluster.remove_machines("ab")
    cluster.export_steps()
    paths = [tmp_path / name for name in "cde"]
    wait_until(lambda: all(map(is_run_exported, paths)), COMMAND_TIMEOUT_S)
    terminate_process(coordinator)
    cluster.start_coordinator("--min-workers", 9, "--failure-timeout", 2, seed=3)
    for name in "fg":
        cluster.machines[name] = start_machine(stack, cluster.url, tmp_path / name)
    wait_for_status(cluster.url, lambda status: status.machine_count == 5)
    cluster.terminate_machines("cde", exit_code=6)
