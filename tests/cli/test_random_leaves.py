"""Unexported runs outlast planned leaves, switches, read errors and separate losses."""

import shutil
from contextlib import ExitStack, contextmanager, suppress
from random import Random

import psutil
import pytest

from exactring.storage.checkpoints.store import CheckpointStore
from exactring.storage.directories.history import HistoryStore
from tests.support.cli.planned_leaves import terminate_process
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    kill_processes,
    list_events,
    run_command,
    start_command,
    start_machine,
    wait_for_status,
    write_job_file,
)
from tests.support.ports import find_free_ports
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow

STEP_COUNT, ARCHIVE_INTERVAL = 20, 10
MACHINE_COUNT = 4
UNREADABLE_PATTERNS = "checkpoints/*/*.manifest", "checkpoints/*/*.chunks", "history/ledger-*"


class WeeklyCluster:
    def __init__(self, directory, stack, machine_count=MACHINE_COUNT):
        self.directory, self._stack, [self._port] = directory, stack, find_free_ports(1)
        self.url, self.machines, self.results = f"http://127.0.0.1:{self._port}", {}, {}
        self._coordinator, self._name_count = None, 0
        for _ in range(machine_count):
            self.add_machine()

    def add_machine(self, name=None):
        name, self._name_count = name or f"m{self._name_count}", self._name_count + 1
        self.machines[name] = start_machine(self._stack, self.url, self.directory / name)

    def run_week(self, week, *options, run_name=None):
        if self._coordinator:
            terminate_process(self._coordinator)
        job = write_job_file(self.directory / f"{week}.toml", STEP_COUNT, seed=week)
        arguments = [job, "--run-dir", self.directory / (run_name or f"week-{week}")]
        arguments += ["--listen", f"127.0.0.1:{self._port}", "--min-workers", len(self.machines)]
        arguments += ["--archive-interval", ARCHIVE_INTERVAL, "--replicas", 2, *options]
        self._coordinator = self._stack.enter_context(start_command("coordinator", *arguments))
        status = self.wait_for_machines()
        result = status.run_id, status.saved_step, status.chain_hash
        assert self.results.setdefault(week, result) == result

    def wait_for_machines(self):
        """Return the status once the job has finished, and each machine has its last step."""
        status = wait_for_status(
            self.url, lambda item: item.state == "finished" and item.saved_step
        )

        def has_last_step(name):
            record = HistoryStore(self.directory / name).read_published_record()
            return record and record.chain_hash == status.chain_hash

        def is_connected(name):
            with suppress(psutil.NoSuchProcess):
                workers = psutil.Process(self.machines[name].pid).children(recursive=True)
                addresses = (item.raddr for worker in workers for item in worker.net_connections())
                return ("127.0.0.1", self._port) in addresses

        wait_until(
            lambda: all(has_last_step(name) and is_connected(name) for name in self.machines),
            COMMAND_TIMEOUT_S,
            0.1,
        )
        return status

    def release_machines(self, names):
        """Return those whose exit code is 6, and delete the disks of the others."""
        for name in names:
            self.machines[name].terminate()
        exit_codes = {name: self.machines.pop(name).wait(COMMAND_TIMEOUT_S) for name in names}
        assert set(exit_codes.values()) <= {0, 6}
        for name in (name for name in names if exit_codes[name] == 0):
            shutil.rmtree(self.directory / name)
        return [name for name in names if exit_codes[name]]

    def export_without_recomputing(self, week, run_name):
        self.run_week(week, run_name=run_name)
        result = run_command("export", self.url, "--output", self.directory / f"bundle-{week}")
        assert "recomputing" not in result.stderr
        for event in ("training_resumed", "archive_lost"):
            assert not list_events(self.directory / run_name, event)


@contextmanager
def fail_reads(paths, hidden_directory):
    hidden = {path: hidden_directory / f"hidden-{index}" for index, path in enumerate(paths)}
    for path, target in hidden.items():
        path.rename(target)
        path.symlink_to("/proc/self/mem")  # reading it fails with EIO
    yield
    for path, target in hidden.items():
        if path.parent.exists():
            target.replace(path)


@pytest.mark.parametrize("seed", range(2))
def test_released_disks_lose_no_unexported_run(tmp_path, seed):
    random = Random(seed)
    with ExitStack() as stack:
        cluster = WeeklyCluster(tmp_path, stack)
        for week in (1, 2, 3):
            cluster.run_week(week)
        for _ in range(4):
            if random.random() < 0.5:
                cluster.run_week(random.choice((1, 2, 3)))
            names = list(cluster.machines)[: random.randint(1, 3)]
            for _ in names:
                cluster.add_machine()
            cluster.wait_for_machines()
            pattern = f"runs/*/{random.choice(UNREADABLE_PATTERNS)}"
            paths = [path for name in names for path in (tmp_path / name).glob(pattern)]
            with fail_reads(paths if random.random() < 0.5 else [], tmp_path):
                kept_names = cluster.release_machines(names)
            for name in kept_names:
                cluster.add_machine(name)
            cluster.wait_for_machines()
            assert cluster.release_machines(kept_names) == []
        for week in (1, 2, 3):
            cluster.export_without_recomputing(week, f"empty-{week}")


def count_fewest_copies(cluster, chunk_keys):
    paths = (
        path for name in cluster.machines for path in (cluster.directory / name).glob("runs/*")
    )
    listings = [CheckpointStore(path / "checkpoints").list_states() for path in paths]
    return min(sum(key in item.get(step, ()) for item in listings) for step, key in chunk_keys)


def test_lost_copies_of_an_unexported_run_are_restored(tmp_path):
    options = "--spare-copies", 0, "--failure-timeout", 2
    with ExitStack() as stack:
        cluster = WeeklyCluster(tmp_path, stack, machine_count=5)
        for week in (1, 2):
            cluster.run_week(week, *options)
        chunk_keys = {
            (step, key)
            for path in tmp_path.glob("m*/runs/*/checkpoints")
            for step in (ARCHIVE_INTERVAL, STEP_COUNT)
            for key in CheckpointStore(path).locate_chunks(step)
        }
        for name in ("m0", "m1"):
            kill_processes([cluster.machines.pop(name)])
            shutil.rmtree(tmp_path / name)
            wait_until(lambda: count_fewest_copies(cluster, chunk_keys) >= 2, 300, 0.2)
