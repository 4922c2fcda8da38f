"""One fixed coordinator command, repeated by a scheduler, takes a job to its signed bundle."""

import shutil
import threading
import time
from contextlib import ExitStack, suppress

import pytest

from exactring import api
from exactring.cluster.client import CoordinatorClient
from exactring.errors import ExactringError
from exactring.object_store import parse_path
from tests.support.audit.signatures import create_key_pair
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    kill_processes,
    list_events,
    run_command,
    run_json_command,
    start_command,
    start_machine,
    wait_for_status,
    write_job_file,
)
from tests.support.ports import find_free_ports
from tests.support.s3_server import BUCKET, S3Server, requires_s3
from tests.support.waiting import wait_until

STEP_COUNT = 1500
FAILURE_TIMEOUT_S = 3
TIMEOUT_S = 150


class Cluster:
    def __init__(self, stack, directory, job, root):
        self.stack, self.directory, self.machines = stack, directory, {}
        self.bundle, self.statuses = parse_path(f"{root}/bundle"), []
        private_key, self.public_key = create_key_pair(directory, "release")
        address = f"127.0.0.1:{find_free_ports(1)[0]}"
        self.url, self.run_directory = f"http://{address}", directory / "run"
        self.command = (
            *("coordinator", job, "--run-dir", self.run_directory, "--listen", address),
            *("--backup", f"{root}/backup", "--retire-after", 3, "--exit-when-done"),
            *("--output", self.bundle, "--signing-key", private_key, "--archive-interval", 500),
            *(
                "--backup-interval",
                1,
                "--save-interval",
                0.2,
                "--failure-timeout",
                FAILURE_TIMEOUT_S,
            ),
        )
        has_ended = threading.Event()
        stack.callback(has_ended.set)
        threading.Thread(target=self._record_statuses, args=[has_ended], daemon=True).start()
        self.start_coordinator()
        self.start_machines("abc")

    def _record_statuses(self, has_ended):
        while not has_ended.wait(0.1):
            with suppress(ExactringError):
                if (status := CoordinatorClient(self.url).read_status()).saved_step is not None:
                    self.statuses.append(status)

    def start_coordinator(self):
        self.coordinator = self.stack.enter_context(start_command(*self.command))

    def start_machines(self, names):
        for name in names:
            directory = self.directory / name
            self.machines[name] = start_machine(self.stack, self.url, directory, "--exit-when-done")

    def kill_coordinator(self, keeps_disk):
        kill_processes([self.coordinator])
        if not keeps_disk:
            shutil.rmtree(self.run_directory)

    def kill_machines(self, names, keeps_disks=False):
        kill_processes([self.machines.pop(name) for name in names])
        for name in "" if keeps_disks else names:
            shutil.rmtree(self.directory / name)

    def wait_for_backup(self):
        status = wait_for_status(self.url, lambda x: x.backup_step and x.machine_count == 3)
        assert status.backup_step < STEP_COUNT


def evict_coordinator_and_replace_its_disk(cluster):
    cluster.wait_for_backup()
    cluster.coordinator.terminate()
    assert cluster.coordinator.wait(COMMAND_TIMEOUT_S) == 1
    shutil.rmtree(cluster.run_directory)
    cluster.start_coordinator()


def replace_coordinator_and_one_machine(cluster):
    cluster.wait_for_backup()
    cluster.kill_coordinator(keeps_disk=False)
    cluster.kill_machines("a")
    cluster.start_coordinator()
    cluster.start_machines("d")


def restart_coordinator_and_empty_all_machines(cluster):
    cluster.wait_for_backup()
    cluster.kill_machines("abc")
    cluster.kill_coordinator(keeps_disk=True)
    cluster.start_coordinator()
    cluster.start_machines("abc")


def replace_all_machines_and_return_one(cluster):
    cluster.wait_for_backup()
    cluster.kill_machines("abc", keeps_disks=True)
    cluster.start_machines("de")
    wait_until(lambda: list_events(cluster.run_directory, "retired"), TIMEOUT_S)
    cluster.start_machines("a")
    wait_until(lambda: list(cluster.directory.glob("a/history.retired-*")), TIMEOUT_S)


def replace_all_machines_during_the_export(cluster):
    wait_until(lambda: list_events(cluster.run_directory, "export_started"), COMMAND_TIMEOUT_S)
    cluster.kill_machines("abc")
    wait_for_status(cluster.url, lambda status: status.state != "running")
    time.sleep(4 * FAILURE_TIMEOUT_S)  # longer than all attempts to export and to back up
    cluster.start_machines("de")


@pytest.fixture(scope="module")
def reference(tmp_path_factory):
    directory = tmp_path_factory.mktemp("reference")
    api.train(job := write_job_file(directory / "job.toml", STEP_COUNT), directory / "run")
    return job, run_command("ledger", directory / "run").stdout


@pytest.mark.slow
@pytest.mark.parametrize(
    ("inject_fault", "uses_s3"),
    [
        (evict_coordinator_and_replace_its_disk, False),
        (replace_coordinator_and_one_machine, False),
        pytest.param(restart_coordinator_and_empty_all_machines, True, marks=requires_s3),
        (replace_all_machines_and_return_one, False),
        pytest.param(replace_all_machines_during_the_export, True, marks=requires_s3),
    ],
)
def test_the_job_reaches_its_bundle(reference, tmp_path, monkeypatch, inject_fault, uses_s3):
    job, ledger = reference
    with ExitStack() as stack:
        if uses_s3:
            stack.enter_context(S3Server(tmp_path / "store")).configure_clients(monkeypatch)
        cluster = Cluster(stack, tmp_path, job, f"s3://{BUCKET}" if uses_s3 else tmp_path)
        inject_fault(cluster)
        processes = cluster.coordinator, *cluster.machines.values()
        wait_until(lambda: any(item.poll() is not None for item in processes), TIMEOUT_S)
        assert (cluster.bundle / "SHA256SUMS").is_file()
        assert [item.wait(TIMEOUT_S) for item in processes] == [0] * len(processes)
        verification = run_json_command(
            "verify", cluster.bundle, "--public-key", cluster.public_key
        )
        assert verification["checkpoint_steps"] == [500, 1000, 1500]
        assert run_command("ledger", cluster.bundle).stdout == ledger

        shutil.rmtree(cluster.run_directory)
        cluster.start_coordinator()
        assert cluster.coordinator.wait(TIMEOUT_S) == 0
        assert not list_events(cluster.run_directory, "term_started")
    steps, lines = [status.saved_step for status in cluster.statuses], ledger.splitlines()
    assert steps == sorted(steps) and len({status.run_id for status in cluster.statuses}) == 1
    assert all(status.chain_hash in lines[status.saved_step] for status in cluster.statuses)


@pytest.mark.slow
@requires_s3
def test_command_that_is_repeated_during_an_outage_finds_its_bundle(
    reference, tmp_path, monkeypatch
):
    """The workers have exited, so only --output shows that the job has ended."""
    job, _ = reference
    run, bundle = tmp_path / "run", f"s3://{BUCKET}/bundle"
    command = "coordinator", job, "--run-dir", run, "--listen", "127.0.0.1:0", "--output", bundle
    with S3Server(tmp_path / "store") as server:
        server.configure_clients(monkeypatch)
        run_command("export", job.parent / "run", "--output", bundle)
        server.is_down = True
        with start_command(*command, "--exit-when-done") as coordinator:
            wait_until(lambda: list_events(run, "term_started"), TIMEOUT_S)
            server.is_down = False
            assert coordinator.wait(COMMAND_TIMEOUT_S) == 1
        run_command(*command, "--exit-when-done")
