"""Machines get SIGTERM in each state of a job, and lose their disks once they have exited."""

import shutil
import subprocess
import sys
from contextlib import ExitStack

import psutil
import pytest

from exactring.cluster.control.copies.placement import sort_into_holder_order
from exactring.storage.directories.history import HistoryStore
from tests.faults.faults import flip_bits
from tests.faults.handover_audit import count_fewest_copies
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    ENDLESS_STEP_COUNT,
    list_events,
    run_json_command,
    start_command,
    start_machine,
    wait_for_progress,
    wait_for_status,
    write_job_file,
)
from tests.support.ports import find_free_ports
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


class ProcessCluster:
    def __init__(self, directory, stack):
        self.directory, self._stack, [self._port] = directory, stack, find_free_ports(1)
        self.url, self.machines = f"http://127.0.0.1:{self._port}", {}

    def start_coordinator(self, *options, seed=1):
        job = write_job_file(self.directory / f"job-{seed}.toml", ENDLESS_STEP_COUNT, seed)
        arguments = ["--run-dir", job.with_suffix(""), "--listen", f"127.0.0.1:{self._port}"]
        return self._stack.enter_context(start_command("coordinator", job, *arguments, *options))

    def start_machines(self, names, *options):
        """Return once each has the ledger."""
        for name in names:
            self.machines[name] = start_machine(
                self._stack, self.url, self.directory / name, *options
            )
        for name in names:
            wait_until(HistoryStore(self.directory / name).read_published_record, COMMAND_TIMEOUT_S)

    def train_until_step(self, step, names="", seed=1):
        options = "--until-step", step, "--archive-interval", 10, "--min-workers", len(names) or 1
        coordinator = self.start_coordinator(*options, "--spare-copies", 0, seed=seed)
        self.start_machines(names)
        status = wait_for_status(
            self.url,
            lambda item: (
                (item.state, item.saved_step) == ("stopped", step)
                or (
                    item.state == "paused"
                    and not self.machines.keys() >= set(item.missing_machines)
                )
            ),
        )
        assert status.state == "stopped", status.reason
        return coordinator

    def terminate_machines(self, names):
        for name in names:
            self.machines[name].terminate()
        assert {self.machines.pop(name).wait(COMMAND_TIMEOUT_S) for name in names} == {0}

    def remove_machines(self, names):
        self.terminate_machines(names)
        paths = [self.directory / name for name in names]
        counts = count_fewest_copies(paths, [self.directory / name for name in self.machines])
        assert min(counts.values()) >= 2, counts
        for path in paths:
            shutil.rmtree(path)

    def export_steps(self):
        bundle = self.directory / "bundle"
        return run_json_command("export", self.url, "--output", bundle)["checkpoint_steps"]


@pytest.fixture
def cluster(tmp_path):
    with ExitStack() as stack:
        yield ProcessCluster(tmp_path, stack)


def terminate_process(process):
    process.terminate()
    assert process.wait(COMMAND_TIMEOUT_S) == 0


def test_unexported_run_outlives_all_its_machines_during_the_next_job(cluster):
    terminate_process(cluster.train_until_step(25, "abc"))
    coordinator = cluster.train_until_step(5, "de", seed=2)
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
    cluster.remove_machines("a")
    assert cluster.export_steps() == [10, 20, 25]


def test_machines_hand_over_without_a_coordinator_and_the_last_ones_exit_with_0(cluster):
    coordinator = cluster.train_until_step(25, "abc")
    cluster.start_machines("de")
    terminate_process(coordinator)
    cluster.remove_machines("abc")
    for name in "de":
        cluster.terminate_machines(name)


def test_leaving_machines_wait_for_the_next_leader_and_hand_over_their_votes(cluster):
    coordinator = cluster.train_until_step(25, "abc")
    cluster.start_machines("def")
    paths = [cluster.directory / name / "peers.json" for name in "abc"]
    wait_until(lambda: all(p.exists() and p.read_text().count("disk_id") == 5 for p in paths), 30)
    coordinator.kill()
    for name in "abc":
        cluster.machines[name].terminate()
    coordinator = cluster.start_coordinator("--until-step", 25)
    cluster.remove_machines("abc")
    terminate_process(coordinator)
    cluster.train_until_step(26)
    assert cluster.export_steps() == [10, 20, 26]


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no handler for SIGTERM exists yet")
def test_sigterm_during_the_start_of_the_interpreter_ends_a_worker_with_code_0(
    cluster, monkeypatch
):
    script = "import signal; signal.raise_signal(signal.SIGTERM)"
    (cluster.directory / "sitecustomize.py").write_text(script)
    monkeypatch.setenv("PYTHONPATH", str(cluster.directory))
    with ExitStack() as stack:
        machine = start_machine(stack, cluster.url, cluster.directory / "a")
        assert machine.wait(COMMAND_TIMEOUT_S) == 0
