"""A switch of jobs finds every run that a machine keeps, and deletes only what was exported."""

import contextlib
import sys

import psutil
import pytest

from exactring.audit.export import export_bundle
from exactring.cluster.client import CoordinatorClient
from exactring.cluster.run_reader import open_run
from exactring.storage.checkpoints.chunk_file import ChunkState
from exactring.storage.checkpoints.manifest import hash_chunk_state
from exactring.storage.directories.history import HistoryStore
from exactring.storage.directories.run_switch import finish_switch, request_switch
from exactring.storage.directories.stored_runs import describe_runs
from tests.support import commands
from tests.support.cli.run_switching import (
    TIMEOUT_S,
    format_exclusion,
    store_exported_run,
    switch_twice,
    write_dataset_job,
)
from tests.support.cli.run_switching import weeks as weeks
from tests.support.commands import (
    run_command,
    wait_for_status,
    write_job_file,
)
from tests.support.machine_records import has_recorded_end
from tests.support.waiting import wait_until


@pytest.mark.parametrize("later_event", [None, "promise", "save"])
def test_exported_run_is_kept_if_it_was_resumed_since(tmp_path, later_event):
    store, _ = store_exported_run(tmp_path)
    if later_event == "promise":
        store.store_promise(2, "successor")
    elif later_event == "save":
        store.checkpoints.write_chunks(
            9, [ChunkState(0, hash_chunk_state(b"12345678"), b"12345678")]
        )
    switch_twice(tmp_path)
    assert len(describe_runs(tmp_path).inactive) == (later_event is not None)


def test_switch_keeps_other_directories_in_runs(tmp_path):
    store, _ = store_exported_run(tmp_path / "runs/week-1")
    (tmp_path / "runs/.notes").mkdir()
    switch_twice(tmp_path)
    assert store.read_published_record() and (tmp_path / "runs/.notes").is_dir()


def test_unreadable_inactive_run_does_not_hide_the_current_one(tmp_path):
    request_switch(tmp_path, store_exported_run(tmp_path)[1], None)
    finish_switch(tmp_path)
    store_exported_run(tmp_path)
    [path] = tmp_path.glob("runs/*/history/state.json")
    path.unlink()
    path.symlink_to("/proc/self/mem")  # reading it fails with EIO
    assert describe_runs(tmp_path).current.run_id == "run"


@pytest.mark.slow
def test_machines_switch_back_from_a_job_that_published_nothing(tmp_path, weeks):
    user_paths = [tmp_path / "a" / name for name in ("shards/1.csv", "exclusions/erased.csv")]
    for path in user_paths:
        path.parent.mkdir(parents=True)
        path.touch()
    first, second = (write_job_file(tmp_path / f"{seed}.toml", seed=seed) for seed in (1, 2))
    weeks.start_machines()
    weeks.run_week(first, "first")
    run_id = describe_runs(tmp_path / "a").current.run_id
    with weeks.start_week(second, "second", "--min-workers", 3):
        wait_until(lambda: len(list(tmp_path.glob("?/runs/*/history"))) == 2, TIMEOUT_S)
    weeks.run_week(first, "first-with-a-lost-store")
    assert [describe_runs(tmp_path / name).current.run_id for name in "ab"] == [run_id] * 2
    assert all(path.exists() for path in user_paths)


@pytest.mark.slow
def test_job_with_other_exclusions_follows_a_finished_one(tmp_path, weeks):
    (user_path := tmp_path / "a/shards/1.csv").parent.mkdir(parents=True)
    user_path.touch()
    weeks.start_machines()
    weeks.run_week(write_job_file(tmp_path / "0.toml", seed=0), "other")
    weeks.run_week(first := write_job_file(tmp_path / "1.toml"), "first")
    assert user_path.exists()
    run_id = describe_runs(tmp_path / "a").current.run_id
    weeks.run_week(write_job_file(tmp_path / "2.toml", extra=format_exclusion(3)), "second")
    assert describe_runs(tmp_path / "a").current.run_id != run_id
    weeks.run_week(first, "first")
    assert describe_runs(tmp_path / "a").current.run_id == run_id


@pytest.mark.slow
def test_coordinator_does_not_wait_for_the_disk_ids_from_before_a_switch(tmp_path, weeks, capfd):
    weeks.start_machines()
    for seed in (1, 2):
        weeks.run_week(write_job_file(tmp_path / f"{seed}.toml", seed=seed), str(seed))
    assert "did not acknowledge the end of the job" not in capfd.readouterr().err


@pytest.mark.slow
def test_refused_edit_leaves_a_stopped_run_ended(tmp_path, weeks):
    weeks.start_machines()
    weeks.run_week(write_job_file(tmp_path / "1.toml"), "first", "--until-step", 5)
    wait_until(lambda: all(has_recorded_end(tmp_path / name) for name in "ab"), TIMEOUT_S)
    edited = write_job_file(tmp_path / "1.toml", extra=format_exclusion(3))
    weeks.run_week(edited, "first", exit_code=2)
    weeks.run_week(write_job_file(tmp_path / "2.toml", seed=2), "second")


@pytest.mark.slow
def test_finished_run_needs_no_dataset_on_the_machines(tmp_path, weeks):
    jobs, link = [write_dataset_job(tmp_path, week) for week in (0, 1)], tmp_path / "current"
    link.symlink_to("data-0")
    weeks.start_machines("--data", link)
    weeks.run_week(jobs[0], "first")
    link.unlink()
    link.symlink_to("data-1")
    weeks.run_week(jobs[1], "second")
    weeks.run_week(jobs[0], "first")


@pytest.mark.slow
def test_running_workers_read_a_repaired_dataset(tmp_path, weeks):
    job, path = write_dataset_job(tmp_path, 0), tmp_path / "data-0/records.bin"
    path.write_bytes(bytes(path.stat().st_size))
    weeks.start_machines()
    weeks.run_week(job, "first", exit_code=2)
    write_dataset_job(tmp_path, 0)
    weeks.run_week(job, "first")


@pytest.mark.slow
def test_machine_with_a_full_disk_deletes_its_exported_run_for_the_next_job(tmp_path, weeks):
    """A disk has no room for a directory in runs/ while it has the first job's chunks."""
    program = """
import errno, pathlib
from exactring.cli.main import main
from exactring.storage.directories import run_switch

def create_directory(path, create=run_switch.create_directory):
    if path.parent.name == "runs" and any(path.parents[1].glob("checkpoints/*/*.chunks")):
        raise OSError(errno.ENOSPC, "full")
    create(path)

run_switch.create_directory = create_directory
main()
"""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(commands, "COMMAND", [sys.executable, "-c", program])
        weeks.start_machines()
    with weeks.start_week(write_job_file(tmp_path / "1.toml"), "first"):
        wait_for_status(weeks.url, lambda status: status.state == "finished")
        run_command("export", weeks.url, "--output", tmp_path / "bundle")
        for store in (HistoryStore(tmp_path / name) for name in "ab"):
            wait_until(lambda store=store: store.read_published_record().exported_step, TIMEOUT_S)
    weeks.run_week(write_job_file(tmp_path / "2.toml", seed=2), "second")


@pytest.mark.slow
def test_machines_switch_back_from_a_stopped_job_with_other_exclusions(tmp_path, weeks):
    weeks.start_machines()
    weeks.run_week(first := write_job_file(tmp_path / "1.toml"), "first")
    run_id = describe_runs(tmp_path / "a").current.run_id
    second = write_job_file(tmp_path / "2.toml", extra=format_exclusion(3))
    weeks.run_week(second, "second", "--until-step", 5)
    weeks.run_week(first, "first")
    assert describe_runs(tmp_path / "a").current.run_id == run_id


@pytest.mark.slow
@pytest.mark.parametrize("is_first", [False, True])
def test_machine_that_missed_the_end_joins_a_job_with_other_exclusions(tmp_path, weeks, is_first):
    *machines, absent = weeks.start_machines(names="abc")
    first = write_job_file(tmp_path / "1.toml")
    weeks.run_week(first, "first", "--until-step", 5, "--min-workers", 3)
    absent.kill()
    weeks.run_week(first, "first")
    for machine in machines:
        machine.kill()
    second = write_job_file(tmp_path / "2.toml", extra=format_exclusion(3))
    with weeks.start_week(second, "second", "--exit-when-done", "--min-workers", 3) as process:
        weeks.start_machines(names="c" if is_first else "ab")
        if is_first:
            wait_for_status(weeks.url, lambda status: status.missing_machines)
        else:
            wait_until(lambda: len(list(tmp_path.glob("?/runs/*/history"))) == 2, TIMEOUT_S)
        weeks.start_machines(names="ab" if is_first else "c")
        assert process.wait(TIMEOUT_S) == 0


@pytest.mark.slow
def test_restarted_worker_keeps_its_port(weeks):
    def list_ports(machine):
        workers = psutil.Process(machine.pid).children()
        with contextlib.suppress(psutil.Error):
            sockets = [item for worker in workers for item in worker.net_connections()]
            return [item.laddr.port for item in sockets if item.status == psutil.CONN_LISTEN]

    ports = []
    for _ in range(2):
        [machine] = weeks.start_machines(names="a")
        ports += wait_until(lambda machine=machine: list_ports(machine), TIMEOUT_S)
        machine.terminate()
        machine.wait(TIMEOUT_S)
    assert ports == [ports[0]] * 2


@pytest.mark.slow
def test_machines_that_handed_over_an_inactive_run_answer_no_older_step(tmp_path, weeks):
    old_machines, first = weeks.start_machines(), write_job_file(tmp_path / "1.toml")
    weeks.run_week(first, "first", "--until-step", 5)
    with weeks.start_week(write_job_file(tmp_path / "2.toml", 1_000_000, seed=2), "second"):
        new_machines = weeks.start_machines(names="cd")
        wait_for_status(weeks.url, lambda status: status.saved_step and status.worker_count == 4)
        for machine in old_machines:
            machine.terminate()
        for machine in old_machines:
            machine.wait(TIMEOUT_S)
    weeks.run_week(first, "first")
    for machine in new_machines:
        machine.kill()
    weeks.start_machines()
    with weeks.start_week(first, "first-with-a-lost-store", "--min-workers", 3):
        status = wait_for_status(weeks.url, lambda s: s.saved_step or "c" in s.missing_machines)
    assert status.saved_step in (None, 12)


@pytest.mark.slow
def test_inactive_run_resumes_without_a_store_after_two_replacements_of_all_machines(
    tmp_path, weeks
):
    machines, first = weeks.start_machines(), write_job_file(tmp_path / "1.toml")
    weeks.run_week(first, "first", "--until-step", 5)
    run_id = describe_runs(tmp_path / "a").current.run_id
    for seed, names in ((2, "cd"), (3, "ef")):
        with weeks.start_week(write_job_file(tmp_path / f"{seed}.toml", 10**6, seed=seed), names):
            wait_for_status(weeks.url, lambda status: status.saved_step)
            old_machines, machines = machines, weeks.start_machines(names=names)
            wait_for_status(weeks.url, lambda status: status.worker_count == 4)
            for machine in old_machines:
                machine.terminate()
            assert [machine.wait(TIMEOUT_S) for machine in old_machines] == [0, 0]
            open_run(weeks.url).stop_job(TIMEOUT_S)
    with weeks.start_week(first, "first-with-a-lost-store", "--until-step", 5):
        status = wait_for_status(weeks.url, lambda status: status.saved_step is not None)
    assert (status.run_id, status.saved_step) == (run_id, 5)


@pytest.mark.slow
def test_voters_of_an_inactive_run_are_released_only_after_its_lost_voter_is_retired(
    tmp_path, weeks
):
    machines, first = weeks.start_machines(names="abc"), write_job_file(tmp_path / "1.toml")
    weeks.run_week(first, "first", "--until-step", 5, "--min-workers", 3)
    machines.pop().kill()
    second = write_job_file(tmp_path / "2.toml", 10**6, seed=2)
    with weeks.start_week(second, "second", "--failure-timeout", 2):
        weeks.start_machines(names="de")
        wait_for_status(weeks.url, lambda status: status.saved_step and status.worker_count == 4)
        machines[0].terminate()
        assert machines[0].wait(TIMEOUT_S) == 6
        machines[:1] = weeks.start_machines(names="a")
        wait_for_status(weeks.url, lambda s: s.worker_count == 4 and "until c " in (s.reason or ""))
        run_command("retire", weeks.url, "c")
        for machine in machines:
            machine.terminate()
        assert [machine.wait(TIMEOUT_S) for machine in machines] == [0, 0]
    with weeks.start_week(first, "first-with-a-lost-store", "--until-step", 5):
        status = wait_for_status(weeks.url, lambda status: status.saved_step is not None)
    assert (status.run_id, status.saved_step) == (describe_runs(tmp_path / "c").current.run_id, 5)


@pytest.mark.slow
def test_released_machine_does_not_connect_again(tmp_path, weeks):
    program = f"""
import asyncio, pathlib
from exactring.cli.main import main
from exactring.cluster.worker.process import _WorkerProcess as Process

async def wait_and_linger(self, wait=Process._wait_for_exit):
    return await asyncio.sleep(3, await wait(self))

def open_session(self, send, real_open=Process._open_session):
    if self._departure.is_handed_over:
        pathlib.Path({str(tmp_path / "connected")!r}).touch()
    return real_open(self, send)

Process._wait_for_exit, Process._open_session = wait_and_linger, open_session
main()
"""
    weeks.start_machines(names="abd")  # a finished job keeps three voters
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(commands, "COMMAND", [sys.executable, "-c", program])
        [leaver] = weeks.start_machines(names="c")
    with weeks.start_week(write_job_file(tmp_path / "1.toml"), "first", "--min-workers", 4):
        wait_for_status(weeks.url, lambda status: status.state == "finished")
        leaver.terminate()
        assert leaver.wait(TIMEOUT_S) == 0
    assert not (tmp_path / "connected").exists()


@pytest.mark.slow
def test_export_that_overlaps_an_edit_does_not_mark_the_run(tmp_path, weeks, monkeypatch):
    @contextlib.contextmanager
    def serve_job(extra):
        job = write_job_file(tmp_path / "1.toml", extra=extra)
        with weeks.start_week(job, "first", "--until-step", 2):
            wait_for_status(weeks.url, lambda s: s.state == "stopped" and s.saved_step == 2)
            yield CoordinatorClient(weeks.url)

    reports, report_export = [], CoordinatorClient.report_export
    monkeypatch.setattr(CoordinatorClient, "report_export", lambda _, *item: reports.append(item))
    weeks.start_machines()
    with serve_job(""):
        export_bundle(weeks.url, tmp_path / "bundle-1")
    with serve_job(format_exclusion(4)) as client:
        report_export(client, *reports[0])
        export_bundle(weeks.url, tmp_path / "bundle-2")
        assert client.read_history().record.exported_step is None
        report_export(client, *reports[1])
        wait_until(lambda: client.read_history().record.exported_step == 2, TIMEOUT_S)
