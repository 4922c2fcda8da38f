"""Which coordinator resumes a stopped job, and what a successor or a replaced leader exits with."""

import asyncio
import json
import time
from contextlib import ExitStack, closing
from dataclasses import replace

import pytest

from exactring.cluster.coordinator.command_log import CommandLog
from exactring.cluster.coordinator.storage import CoordinatorStorage
from exactring.cluster.settings import CoordinatorSettings, RunSettings
from exactring.cluster.store.election import ControlStore
from exactring.system.locks import DirectoryLock, is_directory_locked
from tests.support.backups import train_job, write_revision
from tests.support.cli.job_edits import prepare_customers, write_customer_job
from tests.support.cluster.coordinator_storage import JOB, MemoryBackend
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    ENDLESS_STEP_COUNT,
    count_terms,
    run_command,
    start_command,
    start_coordinator,
    start_machine,
    wait_for_progress,
    wait_for_status,
    write_job_file,
)
from tests.support.waiting import wait_until


def build_settings(directory):
    return CoordinatorSettings(
        run=RunSettings(job=JOB),
        run_directory=directory,
        host="",
        port=0,
        store_url="etcd://127.0.0.1:1/unused",
    )


def test_a_restarted_leader_preempts_only_a_term_that_keeps_the_job_stopped(tmp_path):
    backend, settings = MemoryBackend(), build_settings(tmp_path)

    def start_candidate(lock, url):
        store = ControlStore(backend, url, get_time_s=lambda: 0.0)  # no lease expires
        return store, CommandLog(settings, CoordinatorStorage(store, lock))

    async def poll_election(store, log):
        was_leading = store.term_id is not None
        store.poll(True, await log.poll_resume())
        if store.term_id and not was_leading:
            await log.start_term(store.term_id)
        return store.term_id is not None

    async def run_elections(lock):
        standby = start_candidate(lock, "standby")
        for store, log in [start_candidate(lock, url) for url in "ab"]:
            assert await poll_election(store, log)
            assert not await poll_election(*standby)
            await log.record_stop(store.term_id, 1.0)
            store.resign()
        first, second = (start_candidate(lock, url) for url in "ab")
        for _ in range(2):
            assert await poll_election(*standby)
            assert await poll_election(*first)
            assert not await poll_election(*second)
            assert not await poll_election(*standby)
            first[0].resign()

    with closing(DirectoryLock(tmp_path)) as lock:
        asyncio.run(run_elections(lock))


@pytest.mark.parametrize(("offset_s", "is_binding"), [(-1, False), (1, True), (3600, False)])
def test_a_stop_during_the_start_of_a_standby_binds_it(tmp_path, offset_s, is_binding):
    backend, started_at_unix_s = MemoryBackend(), time.time() - 10
    settings = replace(build_settings(tmp_path), started_at_unix_s=started_at_unix_s)

    async def take_over(lock):
        storages = [CoordinatorStorage(ControlStore(backend, url), lock) for url in "ab"]
        leader, standby = (CommandLog(settings, storage) for storage in storages)
        storages[0].store.poll()
        await leader.record_stop(storages[0].store.term_id, started_at_unix_s + offset_s)
        storages[0].store.resign()
        storages[1].store.poll(True, await standby.poll_resume())
        return await standby.start_term(storages[1].store.term_id)

    with closing(DirectoryLock(tmp_path)) as lock:
        assert (asyncio.run(take_over(lock)).stopped_at_unix_s is not None) == is_binding


@pytest.mark.slow
def test_a_standby_with_the_job_file_of_a_resumed_bundle_reports_success(tmp_path):
    prepare_customers(tmp_path, "dataset", 100)
    job, bundle = write_customer_job(tmp_path / "job.toml", "C7"), tmp_path / "bundle"
    train_job(job, tmp_path / "run", "--until-step", 4)
    run_command("export", tmp_path / "run", "--output", bundle)
    options = "--store", f"sqlite://{tmp_path}/store.sqlite", "--exit-when-done"
    with ExitStack() as stack:
        _, first = start_coordinator(stack, bundle, tmp_path / "a", *options, "--resume")
        wait_until(lambda: count_terms(tmp_path / "a"))
        standby, second = start_coordinator(stack, job, tmp_path / "b", *options)
        wait_for_status(second, lambda status: status.total_steps)
        for name in ("m0", "m1"):
            start_machine(stack, f"{first},{second}", tmp_path / name)
        assert standby.wait(COMMAND_TIMEOUT_S) == 0


@pytest.mark.slow
def test_a_successor_with_an_earlier_job_file_does_not_report_success(tmp_path):
    original, edited = write_revision(tmp_path / "0.toml"), write_revision(tmp_path / "1.toml", 7)
    store = "--store", f"sqlite://{tmp_path}/store.sqlite"
    train_job(original, tmp_path / "run", "--until-step", 4)
    directories = list(tmp_path.glob("run/machines/*"))
    with ExitStack() as stack:
        leader, url = start_coordinator(stack, edited, tmp_path / "a", *store, "--until-step", 8)
        with ExitStack() as machines:
            for directory in directories:
                machines.callback(kill_machine, start_machine(machines, url, directory), directory)
            wait_for_status(url, lambda status: (status.state, status.saved_step) == ("stopped", 8))
            options = *store, "--exit-when-done"
            successor, url = start_coordinator(stack, original, tmp_path / "b", *options)
            wait_for_status(url, lambda status: status.saved_step == 8)
        leader.kill()
        for directory in directories:
            machine = start_machine(stack, url, directory, "--exit-when-done")
        assert (successor.wait(COMMAND_TIMEOUT_S), machine.wait(COMMAND_TIMEOUT_S)) == (2, 0)
        assert "other exclusions" in json.load(successor.stdout)["reason"]


def kill_machine(process, directory):
    process.kill()
    wait_until(lambda: not is_directory_locked(directory))


@pytest.mark.slow
@pytest.mark.parametrize("has_voters", [False, True])
def test_the_final_status_of_a_stop_has_a_step_only_if_voters_confirm_it(tmp_path, has_voters):
    """Absent voters may have published later steps under another leader."""
    job = write_job_file(tmp_path / "job.toml", ENDLESS_STEP_COUNT)
    with ExitStack() as stack:
        options = "--exit-when-done", "--failure-timeout", 2
        leader, url = start_coordinator(stack, job, tmp_path / "leader", *options)
        machines = [start_machine(stack, url, tmp_path / name, "--exit-when-done") for name in "ab"]
        wait_for_progress(url)
        if not has_voters:
            for machine in machines:
                machine.kill()
            wait_for_status(url, lambda status: len(status.missing_machines) == 2)
        stack.enter_context(start_command("stop", url))
        status = json.loads(leader.communicate(timeout=COMMAND_TIMEOUT_S)[0])
    assert (status["state"], status["saved_step"] is not None) == ("stopped", has_voters)
