"""Running workers take up the next job, and keep every run that was not exported."""

import contextlib
import functools
import shutil

import pytest
from msgspec.structs import replace

from exactring.cluster.run_reader import open_run
from exactring.storage.directories import stored_runs
from exactring.storage.directories.history import HistoryStore
from exactring.storage.directories.stored_runs import describe_runs
from tests.support.cli.next_job import Coordinators
from tests.support.cli.run_switching import Weeks
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    ENDLESS_STEP_COUNT,
    run_command,
    run_json_command,
    start_machine,
    wait_for_progress,
    wait_for_status,
    write_job_file,
)
from tests.support.jobs import build_job
from tests.support.ledgers import build_ledger
from tests.support.machine_records import delete_record_field
from tests.support.records import build_history
from tests.support.waiting import wait_until

MARKER_PATH = "checkpoints/step-000000001/marker"


@pytest.fixture
def coordinators(tmp_path):
    return Coordinators(tmp_path)


def create_run(directory, settings_hash):
    store = HistoryStore(directory)
    disk_id = store.open_for_writing()
    store.store_promise(1, "leader", settings_hash)
    (directory / MARKER_PATH).parent.mkdir(parents=True)
    (directory / MARKER_PATH).write_text(settings_hash)
    return disk_id


def test_end_mark_lapses_when_a_later_leader_resumes_the_run(tmp_path):
    create_run(tmp_path, "a" * 64)
    assert not describe_runs(tmp_path).current.has_ended
    stored_runs.mark_run_ended(tmp_path)
    assert describe_runs(tmp_path).current.has_ended
    HistoryStore(tmp_path).store_promise(2, "successor")
    assert describe_runs(tmp_path).current.has_ended  # its edit may still be refused
    stored_runs.mark_run_resumed(tmp_path)
    assert not describe_runs(tmp_path).current.has_ended


@pytest.mark.slow
def test_workers_serve_four_weekly_jobs_and_return_to_one_that_was_not_exported(
    tmp_path, coordinators
):
    url, machine_directory = coordinators.url, tmp_path / "a"
    serve_week = functools.partial(coordinators.start_job, steps=12, min_workers=6)

    def wait_for_end():
        return wait_for_status(url, lambda s: s.state == "finished" and s.saved_step is not None)

    def list_inactive_run_ids():
        return {run.run_id for run in describe_runs(machine_directory).inactive}

    with contextlib.ExitStack() as stack:
        machines = [start_machine(stack, url, tmp_path / name, "--workers", 2) for name in "abc"]
        first = coordinators.stop_first_job(machines[2], min_workers=4)
        with serve_week(2):
            machines[2] = start_machine(stack, url, tmp_path / "c", "--workers", 2)
            second = wait_for_end()
            wait_for_status(url, lambda status: status.machine_count == 3)
            run_command("export", url, "--output", tmp_path / "bundle-2")
            store = HistoryStore(machine_directory)
            wait_until(lambda: store.read_published_record().exported_step == 12)
        with serve_week(3):
            third = wait_for_end()
        assert list_inactive_run_ids() == {first.run_id, second.run_id}
        with serve_week(4):
            fourth = wait_for_end()
        assert list_inactive_run_ids() == {first.run_id, third.run_id}
        with serve_week(3):
            wait_for_status(url, lambda status: status.machine_count == 3)
            assert wait_for_end().run_id == third.run_id
            run_command("export", url, "--output", tmp_path / "bundle-3")
        assert run_json_command("status", tmp_path / "bundle-3")["chain_hash"] == third.chain_hash
        with serve_week(1, steps=ENDLESS_STEP_COUNT):
            resumed = wait_for_progress(url)
        assert resumed.run_id == first.run_id and resumed.saved_step > first.saved_step
        assert list_inactive_run_ids() == {third.run_id, fourth.run_id}
        assert [machine.poll() for machine in machines] == [None] * 3


@pytest.mark.slow
def test_machine_that_returns_after_the_next_job_has_finished_switches_and_trains_again(
    tmp_path, coordinators
):
    url, start_coordinator = coordinators.url, coordinators.start_job

    def wait_for_end():
        return wait_for_status(url, lambda s: s.state == "finished" and s.saved_step == 12)

    with contextlib.ExitStack() as stack:
        machines = [start_machine(stack, url, tmp_path / name, "--workers", 1) for name in "abc"]
        first = coordinators.stop_first_job(machines[2], min_workers=2)
        with start_coordinator(2, 12, min_workers=2):
            second = wait_for_end()
            machines[2] = start_machine(stack, url, tmp_path / "c", "--workers", 1)
            run_command("export", url, "--output", tmp_path / "bundle")
            wait_until(lambda: list((tmp_path / "c").glob("runs/*")), COMMAND_TIMEOUT_S)
            assert wait_for_end().chain_hash == second.chain_hash
        with start_coordinator(3, 12, min_workers=3):
            assert wait_for_end().machine_count == 3
        assert first.run_id in {run.run_id for run in describe_runs(tmp_path / "c").inactive}
        assert run_json_command("status", tmp_path / "bundle")["chain_hash"] == second.chain_hash
        assert [machine.poll() for machine in machines] == [None] * 3


def export_first_job(directory, coordinators, lost_machine):
    """Return the last status of a run of a, b and c, whose end c misses."""
    url = coordinators.url
    with coordinators.start_job(1, ENDLESS_STEP_COUNT, min_workers=2):
        wait_for_status(url, lambda status: status.machine_count == 3)
        wait_until(HistoryStore(directory / "c").read_published_record, COMMAND_TIMEOUT_S)
        lost_machine.kill()
        wait_for_status(url, lambda status: status.machine_count == 2)
        wait_for_progress(url)
        first = open_run(url).stop_job(600)
        run_command("export", url, "--output", directory / "bundle")
        for name in "ab":
            wait_until(functools.partial(stored_runs.is_run_exported, directory / name))
    return first


@pytest.mark.slow
@pytest.mark.parametrize("has_deletion_records", [True, False])
def test_machine_that_missed_the_end_of_a_deleted_run_answers_no_older_step_of_it(
    tmp_path, coordinators, has_deletion_records
):
    url = coordinators.url
    with contextlib.ExitStack() as stack:
        machines = [start_machine(stack, url, tmp_path / name, "--workers", 1) for name in "abc"]
        first = export_first_job(tmp_path, coordinators, lost_machine=machines[2])
        start_machine(stack, url, tmp_path / "c", "--workers", 1)
        for seed in (2, 3):
            with coordinators.start_job(seed, 12, min_workers=3):
                wait_for_status(url, lambda status: status.state == "finished")
        shutil.rmtree(tmp_path / "job-1")
        for name in () if has_deletion_records else "ab":
            delete_record_field(tmp_path / name, "deleted_runs")
        with coordinators.start_job(1, ENDLESS_STEP_COUNT, min_workers=2):
            resumed = wait_for_status(url, lambda status: status.saved_step is not None)
        assert resumed.run_id == first.run_id  # the third job's record has the tombstone too
        assert resumed.saved_step >= first.saved_step
        with coordinators.start_job(1, ENDLESS_STEP_COUNT, min_workers=2):
            assert wait_for_progress(url).run_id == resumed.run_id
        expected = {first.run_id: first.saved_step} if has_deletion_records else {}
        deleted = describe_runs(tmp_path / "a").deleted
        assert {run_id: run.step for run_id, run in deleted.items()} == expected


@pytest.mark.slow
@pytest.mark.parametrize("exclusion", ["", "[[data.exclusions]]\nstart = 0\nstop = 500\n"])
@pytest.mark.parametrize("has_summary", [True, False])
def test_next_job_keeps_the_chunks_of_machines_with_a_damaged_state(
    tmp_path, exclusion, has_summary
):
    def list_chunk_names():
        return {path.name for path in tmp_path.glob("[ab]/**/step-000000012/*.chunks")}

    with contextlib.ExitStack() as stack:
        weeks = Weeks(tmp_path, stack)
        machines = weeks.start_machines("--exit-when-done")
        weeks.run_week(write_job_file(tmp_path / "1.toml"), "first")
        assert [machine.wait(COMMAND_TIMEOUT_S) for machine in machines] == [0, 0]
        chunk_names = list_chunk_names()
        for name in "ab":
            (tmp_path / name / "history/state.json").write_bytes(b"")
            if not has_summary:  # as in an earlier release
                delete_record_field(tmp_path / name, "current_run")
        weeks.start_machines()
        job = write_job_file(tmp_path / "2.toml", seed=7 if exclusion else 8, extra=exclusion)
        weeks.run_week(job, "second")
    assert chunk_names and chunk_names <= list_chunk_names()
    assert len(list(tmp_path.glob("[ab]/runs/*/checkpoints/step-000000012"))) == 2


@pytest.mark.slow
@pytest.mark.parametrize(
    ("difference", "has_deletion_records"),
    [
        ("seed", True),
        ("exclusions", True),
        ("seed", False),
    ],
)
def test_machine_that_returns_after_its_run_was_deleted_joins_the_next_job(
    tmp_path, monkeypatch, difference, has_deletion_records
):
    def write_job(index):
        exclusion = f"[[data.exclusions]]\nstart = 0\nstop = {index + 1}\n"
        seed = index if difference == "seed" else 7
        return write_job_file(tmp_path / f"{index}.toml", seed=seed, extra=exclusion)

    def wait_for_end():
        return wait_for_status(weeks.url, lambda s: s.state == "finished" and s.saved_step)

    monkeypatch.setenv("EXACTRING_FAILPOINTS", str(tmp_path))
    (failpoint := tmp_path / "step.before_commit@c").write_text("block 5")
    with contextlib.ExitStack() as stack:
        weeks = Weeks(tmp_path, stack)
        *_, lost_machine = weeks.start_machines(names="abc")
        with weeks.start_week(write_job(0), "0", "--min-workers", 3):
            wait_until(HistoryStore(tmp_path / "c").read_published_record, COMMAND_TIMEOUT_S)
            lost_machine.kill()
        with weeks.start_week(write_job(0), "0"):
            first = wait_for_end()
            run_command("export", weeks.url, "--output", tmp_path / "bundle")
            for name in "ab":
                wait_until(functools.partial(stored_runs.is_run_exported, tmp_path / name))
        for index in (1, 2):
            with weeks.start_week(write_job(index), str(index)):
                wait_for_end()
        assert first.run_id in describe_runs(tmp_path / "a").deleted
        assert not describe_runs(tmp_path / "c").current.has_ended
        failpoint.unlink()
        for name in () if has_deletion_records else "ab":  # the commit record lists it too
            delete_record_field(tmp_path / name, "deleted_runs")
        [machine] = weeks.start_machines(names="c")
        with weeks.start_week(write_job(3), "3", "--min-workers", 3) as coordinator:
            wait_until(
                lambda: machine.poll() or coordinator.poll() or any(tmp_path.glob("c/runs/*")),
                COMMAND_TIMEOUT_S,
            )
            assert (machine.poll(), coordinator.poll()) == (None, None)
            assert wait_for_end().machine_count == 3
        assert [run.run_id for run in describe_runs(tmp_path / "c").inactive] == [first.run_id]


@pytest.mark.slow
def test_copy_of_a_deleted_run_does_not_displace_a_later_run_of_its_job(tmp_path, coordinators):
    url = coordinators.url
    with contextlib.ExitStack() as stack:
        machines = [start_machine(stack, url, tmp_path / name, "--workers", 1) for name in "abc"]
        first = export_first_job(tmp_path, coordinators, lost_machine=machines.pop())
        for seed in (2, 3):
            with coordinators.start_job(seed, 12, min_workers=2):
                wait_for_status(url, lambda status: status.state == "finished")
        shutil.rmtree(tmp_path / "job-1")
        with coordinators.start_job(1, ENDLESS_STEP_COUNT, min_workers=2):
            wait_for_progress(url)
            later = open_run(url).stop_job(600)
        for machine in machines:
            machine.kill()
        shutil.rmtree(tmp_path / "job-1")
        with coordinators.start_job(1, ENDLESS_STEP_COUNT, min_workers=3):
            start_machine(stack, url, tmp_path / "c", "--workers", 1)
            wait_for_status(url, lambda status: status.missing_machines)
            for name in "ab":
                start_machine(stack, url, tmp_path / name, "--workers", 1)
            resumed = wait_for_status(url, lambda status: status.saved_step is not None)
            assert resumed.run_id == later.run_id != first.run_id
            assert resumed.saved_step >= later.saved_step
            wait_for_status(url, lambda status: status.machine_count == 3)


@pytest.mark.parametrize(("until_step", "has_ended"), [(None, False), (4, False), (3, True)])
def test_published_until_step_ends_the_run_without_done(tmp_path, until_step, has_ended):
    job, store = build_job(steps=8), HistoryStore(tmp_path)
    history = build_history(job, build_ledger(job)[:4])
    store.open_for_writing()
    store.store_published(replace(history, record=replace(history.record, until_step=until_step)))
    assert describe_runs(tmp_path).current.has_ended == has_ended
