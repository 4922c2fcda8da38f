"""Machines get SIGTERM in each state of a job, and lose their disks once they have exited."""

import shutil
import signal
import subprocess
import sys
from contextlib import ExitStack

import psutil
import pytest

from exactring.cluster.control.copies.placement import sort_into_holder_order
from exactring.cluster.machine.peer_registry import read_peers
from tests.faults.faults import flip_bits
from tests.support.cli.planned_leaves import ProcessCluster, terminate_process
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    list_events,
    start_machine,
    wait_for_progress,
)
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


@pytest.fixture
def cluster(tmp_path):
    with ExitStack() as stack:
        yield ProcessCluster(tmp_path, stack)


def test_unexported_run_outlives_all_its_machines_during_the_next_job(cluster):
    terminate_process(cluster.train_until_step(25, "abc"))
    coordinator = cluster.train_until_step(5, "def", seed=2)  # a stopped job keeps three voters
    for names in ("a", "bc"):
        cluster.remove_machines(names)
    terminate_process(coordinator)
    cluster.train_until_step(26)
    assert cluster.export_steps() == [10, 20, 26]
    assert list_events(cluster.directory / "job-1", "generation_started")[-1]["source"] == "disk"


def test_deleted_and_damaged_copies_on_remaining_machines_do_not_count(cluster):
    cluster.train_until_step(25, "abc")
    for path in cluster.directory.glob("[bc]/checkpoints/step-000000010/*.chunks"):
        path.unlink()
    for path in cluster.directory.glob("[bc]/checkpoints/step-000000020/*.chunks"):
        flip_bits(path, 100_000)
    cluster.remove_machines("a", exit_code=6)
    assert cluster.export_steps() == [10, 20, 25]


def test_machines_copy_their_data_but_keep_their_votes_without_a_coordinator(cluster):
    coordinator = cluster.train_until_step(25, "abc")
    cluster.start_machines("de")
    terminate_process(coordinator)
    cluster.remove_machines("abc", exit_code=6)
    for name in "de":
        cluster.terminate_machines(name, exit_code=6)


def test_leaving_machines_wait_for_the_next_leader_and_hand_over_their_votes(cluster):
    coordinator = cluster.train_until_step(25, "abc")
    cluster.start_machines("def")
    paths = [cluster.directory / name for name in "abc"]
    wait_until(lambda: all(len(read_peers(p).machines) == 5 for p in paths), 30)
    coordinator.kill()
    for name in "abc":
        cluster.machines[name].terminate()
    coordinator = cluster.start_coordinator("--until-step", 25)
    cluster.remove_machines("abc")
    terminate_process(coordinator)
    cluster.train_until_step(26)
    assert cluster.export_steps() == [10, 20, 26]


def test_machines_of_a_running_job_wait_for_replacements_that_start_after_sigterm(cluster, capfd):
    cluster.start_coordinator("--min-workers", 2, "--archive-interval", 100)
    cluster.start_machines("ab")
    wait_for_progress(cluster.url)
    for machine in cluster.machines.values():
        machine.terminate()
    wait_until(lambda: "the handover goes on" in capfd.readouterr().err, 20)
    cluster.start_machines("cd")
    cluster.remove_machines("ab")
    wait_for_progress(cluster.url)


def test_worker_process_that_alone_gets_sigterm_is_restarted(cluster):
    cluster.start_coordinator("--min-workers", 4)
    cluster.start_machines("ab", "--workers", 2, "--threads", 1)
    supervisor = psutil.Process(cluster.machines["a"].pid)
    workers = supervisor.children()
    workers[0].terminate()
    assert wait_until(lambda: set(supervisor.children()) - set(workers))
    wait_for_progress(cluster.url)


def test_other_machines_take_what_two_cannot_store(cluster):
    cluster.train_until_step(25, "abc")
    cluster.start_machines("defg")
    for name in sort_into_holder_order("defg")[:2]:
        path = cluster.directory / name / "checkpoints/step-000000010"
        shutil.rmtree(path)
        path.symlink_to("/proc/self/fdinfo")  # a directory in which no file can be created
    cluster.remove_machines("abc")


@pytest.mark.parametrize("module", ["signal", "typer"])
def test_sigterm_during_the_imports_ends_a_worker_with_code_0(cluster, module):
    script = (
        "import runpy, _signal as signal, sys;"
        f"sys.addaudithook(lambda event, values: (event, *values[:1]) == ('import', '{module}')"
        " and signal.raise_signal(signal.SIGTERM));"
        "runpy.run_module('exactring', run_name='__main__')"
    )
    arguments = "worker", "--coordinator", cluster.url, "--data-dir", cluster.directory / "a"
    subprocess.run(
        [sys.executable, "-c", script, *arguments], check=True, timeout=COMMAND_TIMEOUT_S
    )


def test_sigterm_during_the_start_of_the_interpreter_releases_no_disk(cluster, monkeypatch):
    script = "import signal; signal.raise_signal(signal.SIGTERM)"
    (cluster.directory / "sitecustomize.py").write_text(script)
    monkeypatch.setenv("PYTHONPATH", str(cluster.directory))
    with ExitStack() as stack:
        machine = start_machine(stack, cluster.url, cluster.directory / "a")
        assert machine.wait(COMMAND_TIMEOUT_S) == -signal.SIGTERM
    assert not (cluster.directory / "a").exists()
