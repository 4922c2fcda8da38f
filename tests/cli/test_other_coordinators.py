"""Coordinators with different control stores learn of each other's runs, ends and stops."""

import asyncio
import contextlib
import os
import signal
import urllib.request
from unittest.mock import AsyncMock, Mock

import msgspec
import psutil
import pytest

from exactring.cluster.client import CoordinatorClient, UnavailableError
from exactring.cluster.consensus.run_evidence import RunEvidence
from exactring.cluster.coordinator.job_guard import Revision
from exactring.cluster.coordinator.other_coordinators import PROCESS_ID_PATH, OtherCoordinators
from exactring.cluster.settings import RunSettings
from tests.support.cluster.job_endings import use_prelude
from tests.support.commands import (
    ENDLESS_STEP_COUNT,
    kill_processes,
    run_command,
    start_coordinator,
    start_machine,
    wait_for_progress,
    wait_for_status,
    write_job_file,
)
from tests.support.jobs import build_job
from tests.support.ledgers import build_ledger
from tests.support.ports import find_free_ports
from tests.support.records import build_history
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow
TIMEOUT_S = 120
EXCLUSION = "\n[[data.exclusions]]\nstart = 0\nstop = 9\nfrom_step = 10\n"


class Site:
    """Two coordinator URLs, and any machines."""

    def __init__(self, directory, stack):
        self._directory, self._stack, self._ports = directory, stack, find_free_ports(2)
        self.urls = [f"http://127.0.0.1:{port}" for port in self._ports]
        self.job = write_job_file(directory / "job.toml", ENDLESS_STEP_COUNT)

    def start_coordinator(self, index, *options, name=None):
        options = "--listen", f"127.0.0.1:{self._ports[index]}", "--failure-timeout", 2, *options
        directory = self._directory / f"coordinator-{name or index}"
        process, _ = start_coordinator(self._stack, self.job, directory, *options)
        wait_for_status(self.urls[index], lambda _: True)
        return process

    def start_machines(self, names, *indices):
        urls = ",".join(self.urls[index] for index in indices)
        return [start_machine(self._stack, urls, self._directory / name) for name in names]


@pytest.fixture
def site(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Site(tmp_path, stack)


@contextlib.contextmanager
def pause_processes(processes):
    trees = [psutil.Process(item.pid) for item in processes]
    trees += [child for root in trees for child in root.children(recursive=True)]
    try:
        for process in trees:
            process.send_signal(signal.SIGSTOP)
        yield
    finally:
        for process in trees:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal.SIGCONT)


def wait_for_step_or_pause(url, missing_machines):
    return wait_for_status(
        url, lambda s: s.saved_step is not None or s.missing_machines == missing_machines
    )


def test_leader_shows_no_step_after_an_earlier_store_has_finished(tmp_path, site):
    options = "--backup", tmp_path / "backup", "--retire-after", 2
    site.job = write_job_file(tmp_path / "job.toml", 40)
    machines = site.start_machines("ab", 0, 1)
    for index, step in enumerate([5, 9]):
        coordinator = site.start_coordinator(index, *options, "--until-step", step)
        wait_for_status(site.urls[index], lambda status, step=step: status.backup_step == step)
        kill_processes([coordinator] * (index == 0))
    with pause_processes([coordinator, *machines]):
        site.start_coordinator(0, *options)
        site.start_machines("cd", 0)
        assert wait_for_status(site.urls[0], lambda status: status.saved_step).saved_step == 40
    status = wait_for_status(site.urls[1], lambda s: s.saved_step or "c" in s.missing_machines)
    assert status.saved_step in (None, 40)


def test_leader_after_a_takeover_exits_when_the_output_gets_a_bundle(tmp_path, site):
    site.job, bundle = write_job_file(tmp_path / "job.toml", 12), tmp_path / "bundle"
    site.start_machines("ab", 0, 1)
    for index, step in enumerate([2, 5]):
        coordinator = site.start_coordinator(index, "--until-step", step, "--output", bundle)
        wait_for_status(site.urls[index], lambda status, step=step: status.saved_step == step)
        kill_processes([coordinator] * (index == 0))
    run_command("train", site.job, "--run-dir", tmp_path / "other")
    run_command("export", tmp_path / "other", "--output", bundle)
    assert coordinator.wait(TIMEOUT_S) == 1


@pytest.mark.parametrize("adds_backup", [False, True])
def test_leader_without_proof_exports_no_revision_that_another_has_replaced(
    tmp_path, site, adds_backup
):
    options = "--output", tmp_path / "bundle", "--retire-after", 2
    site.job = first_job = write_job_file(tmp_path / "job.toml", 40)
    edited_job = tmp_path / "edited.toml"
    edited_job.write_text(first_job.read_text() + EXCLUSION)
    machines = site.start_machines("ab", 0)
    for job, step, name in (first_job, 5, "first"), (edited_job, 20, "second"):
        site.job = job
        backup = ("--backup", tmp_path / "backup") * (adds_backup and name == "second")
        coordinator = site.start_coordinator(0, *options, *backup, "--until-step", step, name=name)
        wait_for_status(site.urls[0], lambda status, step=step: status.saved_step == step)
        kill_processes([coordinator])
    kill_processes(machines)
    site.job = first_job
    site.start_coordinator(0, *options, name="first")
    site.start_machines("cd", 0)
    status = wait_for_status(site.urls[0], lambda s: s.saved_step or "revision" in (s.reason or ""))
    assert status.saved_step is None and not (tmp_path / "bundle").exists()


def test_voter_records_beside_the_output_end_with_the_job(tmp_path, site):
    options = "--output", tmp_path / "outputs" / "bundle", "--retire-after", 2
    site.job = write_job_file(tmp_path / "job.toml", 12)
    site.start_machines("ab", 0)
    for step in 2, 5:
        coordinator = site.start_coordinator(0, *options, "--until-step", step, name=step)
        wait_for_status(site.urls[0], lambda status, step=step: status.saved_step == step)
        kill_processes([coordinator])
    assert os.listdir(tmp_path / "outputs") == [".bundle.coordination"]
    coordinator = site.start_coordinator(0, *options, "--exit-when-done", name=5)
    assert coordinator.wait(TIMEOUT_S) == 0
    assert os.listdir(tmp_path / "outputs") == ["bundle"]


def move_machines(site, options):
    """The second coordinator leads the restarted machines to step 9. Return all three."""
    for index, step in enumerate([5, 9]):
        coordinator = site.start_coordinator(index, *options, "--until-step", step)
        processes = [coordinator, *site.start_machines("ab", index)]
        wait_for_status(site.urls[index], lambda status, step=step: status.saved_step == step)
        kill_processes(processes * (index == 0))
    return processes


def test_leader_does_not_finish_while_its_voters_wait_at_another_url(tmp_path, site):
    site.job, options = write_job_file(tmp_path / "job.toml", 40), ("--retire-after", 2)
    kill_processes(move_machines(site, options)[:1])
    site.start_coordinator(0, *options)
    site.start_machines("cd", 0)
    status = wait_for_status(
        site.urls[0], lambda s: s.saved_step or "last step" in (s.reason or "")
    )
    assert (status.state, status.saved_step) == ("paused", None)


def test_leader_asks_the_former_url_of_its_machines_for_the_end(tmp_path, site):
    site.job, options = write_job_file(tmp_path / "job.toml", 40), ("--retire-after", 2)
    kill_processes(move_machines(site, options))
    site.start_coordinator(0, *options)
    site.start_machines("cd", 0)
    wait_for_status(site.urls[0], lambda status: status.saved_step == 40)
    site.start_machines("ab", 1)
    site.start_coordinator(1, *options, "--until-step", 9)
    assert wait_for_step_or_pause(site.urls[1], ("c", "d")).saved_step in (None, 40)


def test_stop_binds_a_coordinator_that_no_relay_reaches_by_its_age(tmp_path, site, monkeypatch):
    site.start_coordinator(1)
    use_prelude(monkeypatch, "import time; read = time.time; time.time = lambda: read() - 3600")
    first = site.start_coordinator(0)
    monkeypatch.undo()
    machines = site.start_machines("ab", 0)
    wait_for_progress(site.urls[0])
    run_command("stop", site.urls[0])
    kill_processes([first, *machines])
    site.start_machines("ab", 1)
    assert wait_for_status(site.urls[1], lambda s: s.saved_step and s.state == "stopped")


def test_resume_does_not_replace_a_run_that_another_coordinator_leads(tmp_path, site):
    run_command("train", site.job, "--run-dir", tmp_path / "run", "--until-step", 2)
    run_command("export", tmp_path / "run", "--output", tmp_path / "bundle")
    site.job = tmp_path / "bundle"
    site.start_coordinator(0, "--resume")
    site.start_machines("ab", 0)
    wait_for_progress(site.urls[0])
    site.start_coordinator(1, "--resume")
    site.start_machines("cd", 1, 0)
    assert wait_for_step_or_pause(site.urls[1], ("a", "b")).saved_step is None


@pytest.mark.parametrize("has_head", [True, False])
def test_empty_machines_begin_no_run_while_another_coordinator_has_one(site, has_head):
    processes = site.start_coordinator(0), *site.start_machines("ab", 0)
    wait_for_progress(site.urls[0])
    if not has_head:
        kill_processes(processes)
        site.start_coordinator(0)
    site.start_coordinator(1)
    site.start_machines("cd", 1, 0)
    assert wait_for_step_or_pause(site.urls[1], ("a", "b")).saved_step is None


def test_follower_remembers_the_run_of_a_lost_store(tmp_path, site):
    options = "--store", f"sqlite://{tmp_path / 'store' / 'file'}"
    (tmp_path / "store").mkdir()
    leader, machines = site.start_coordinator(0, *options), site.start_machines("ab", 0)
    wait_for_progress(site.urls[0])
    follower = site.start_coordinator(1, *options)
    wait_until((tmp_path / "coordinator-1" / "followed-record.json").exists, TIMEOUT_S)
    kill_processes([follower, leader, *machines])
    (tmp_path / "store").rename(tmp_path / "lost")
    (tmp_path / "store").mkdir()
    site.start_coordinator(1, *options)
    site.start_machines("cd", 1)
    assert wait_for_step_or_pause(site.urls[1], ("a", "b")).saved_step is None


def test_stop_without_a_voter_is_confirmed_only_by_the_other_coordinator(site):
    first, machines = site.start_coordinator(0), site.start_machines("ab", 0, 1)
    wait_for_progress(site.urls[0])
    second = site.start_coordinator(1)
    with pause_processes(machines):
        wait_for_status(site.urls[0], lambda status: status.machine_count == 0)
        with pause_processes([second]), pytest.raises(UnavailableError, match=site.urls[1]):
            CoordinatorClient(site.urls[0], None).stop_job(TIMEOUT_S)
        run_command("stop", site.urls[0])
        kill_processes([first])
    assert wait_for_status(site.urls[1], lambda s: s.state == "stopped" and s.saved_step)


def test_leader_of_an_earlier_release_is_asked_for_its_revision():
    run, evidence = RunSettings(job=(job := build_job(steps=20))), RunEvidence()
    record = build_history(job, build_ledger(job)[:6]).record
    record = msgspec.structs.replace(record, settings_hash=run.hash_settings())
    routes = {"url/v1/revision": msgspec.json.encode(Revision(record, job))}
    forwarder = Mock(fetch=AsyncMock(side_effect=lambda url: routes.get(url, b"")))
    asyncio.run(OtherCoordinators(run, evidence, forwarder, "own")._read_record("url"))
    assert evidence.list_publications() == [record]


def test_stop_lists_the_process_of_the_other_coordinator(site):
    site.start_coordinator(0)
    site.start_machines("ab", 0, 1)
    wait_for_progress(site.urls[0])
    site.start_coordinator(1)
    client = CoordinatorClient(site.urls[0], None)

    def list_process_ids():
        client.stop_job(TIMEOUT_S)
        return client.read_history().record.stop_process_ids

    with urllib.request.urlopen(site.urls[1] + PROCESS_ID_PATH, timeout=TIMEOUT_S) as response:
        expected_ids = (response.read().decode(),)
    wait_until(lambda: list_process_ids() == expected_ids)
