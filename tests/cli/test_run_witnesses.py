"""No new run begins beside a backup, a bundle or the machines of an earlier week."""

import shutil
import time

import pytest

from exactring.storage.directories.stored_runs import describe_runs
from tests.support.cli.run_switching import TIMEOUT_S, format_exclusion
from tests.support.cli.run_switching import weeks as weeks
from tests.support.commands import (
    ENDLESS_STEP_COUNT,
    kill_processes,
    list_events,
    run_command,
    run_json_command,
    wait_for_progress,
    wait_for_status,
    write_job_file,
)
from tests.support.s3_server import BUCKET, S3Server, requires_s3
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


def wait_for_step_or_pause(url, missing_machines):
    return wait_for_status(
        url,
        lambda s: (
            s.saved_step is not None
            or (s.state, s.machine_count, s.missing_machines) == ("paused", 2, missing_machines)
        ),
    )


@requires_s3
def test_backup_that_answers_late_prevents_a_new_run(tmp_path, weeks, monkeypatch):
    job, options = write_job_file(tmp_path / "job.toml"), ("--backup", f"s3://{BUCKET}/backup")
    with S3Server(tmp_path / "store") as server:
        server.configure_clients(monkeypatch)
        machines = weeks.start_machines()
        weeks.run_week(job, "first", "--until-step", 5, *options)
        kill_processes(machines)
        server.is_down = True
        with weeks.start_week(job, "empty", *options):
            weeks.start_machines(names="cd")
            status = wait_for_step_or_pause(weeks.url, ())
            assert status.saved_step is None and "waiting for --backup" in status.reason
            server.is_down = False
            assert wait_for_step_or_pause(weeks.url, ("a", "b")).saved_step is None


def test_resumed_bundle_waits_for_the_run_in_its_backup(tmp_path, weeks):
    job, bundle = write_job_file(tmp_path / "job.toml"), tmp_path / "bundle"
    run_command("train", job, "--run-dir", tmp_path / "parent", "--until-step", 2)
    run_command("export", tmp_path / "parent", "--output", bundle)
    machines, options = weeks.start_machines(), ("--resume", "--backup", tmp_path / "backup")
    weeks.run_week(bundle, "first", "--until-step", 7, *options)
    kill_processes(machines)
    weeks.start_machines(names="cd")
    with weeks.start_week(bundle, "empty", *options):
        assert wait_for_step_or_pause(weeks.url, ("a", "b")).saved_step is None
        run_command("retire", weeks.url, "a", "b", "--accept-unknown-saves")
        assert wait_for_status(weeks.url, lambda s: s.saved_step is not None).saved_step >= 7


def test_backup_of_step_zero_resumes_on_new_machines(tmp_path, weeks):
    job, backup = write_job_file(tmp_path / "job.toml", ENDLESS_STEP_COUNT), tmp_path / "backup"
    machines = weeks.start_machines()
    with weeks.start_week(job, "first", "--backup", backup) as coordinator:
        wait_for_status(weeks.url, lambda status: status.backup_step == 0)
        kill_processes([coordinator, *machines])
    weeks.start_machines(names="cd")
    with weeks.start_week(backup, "second", "--resume", "--backup", backup):
        assert wait_for_step_or_pause(weeks.url, ("a", "b")).saved_step is not None


@pytest.mark.parametrize("directory_name", ["empty", "first"])
def test_old_run_does_not_return_after_a_resume(tmp_path, weeks, directory_name):
    job, backup = write_job_file(tmp_path / "job.toml", ENDLESS_STEP_COUNT), tmp_path / "backup"
    machines = weeks.start_machines()
    weeks.run_week(job, "first", "--until-step", 2, "--backup", backup)
    weeks.run_week(job, "first", "--until-step", 9)
    kill_processes(machines)
    machines = weeks.start_machines(names="cd")
    weeks.run_week(backup, "second", "--resume", "--until-step", 5, "--backup", backup)
    kill_processes(machines)
    weeks.start_machines()
    with weeks.start_week(job, directory_name, "--backup", backup):
        status = wait_for_status(
            weeks.url, lambda s: s.saved_step is not None or s.missing_machines == ("c", "d")
        )
        assert status.saved_step is None
        weeks.start_machines(names="cd")
        status = wait_for_status(weeks.url, lambda status: status.saved_step is not None)
    assert status.run_id == describe_runs(tmp_path / "c").current.run_id


def test_old_run_does_not_return_after_a_resume_by_train(tmp_path, weeks):
    job, backup = write_job_file(tmp_path / "job.toml", ENDLESS_STEP_COUNT), tmp_path / "backup"
    weeks.start_machines()
    weeks.run_week(job, "first", "--until-step", 2, "--backup", backup)
    weeks.run_week(job, "first", "--until-step", 9)
    run_command(
        "train", backup, "--run-dir", tmp_path / "run", "--until-step", 5, "--backup", backup
    )
    with weeks.start_week(job, "first", "--backup", backup):
        status = wait_for_status(
            weeks.url, lambda s: s.saved_step or "backup has" in (s.reason or "")
        )
    assert status.saved_step is None


@requires_s3
def test_new_run_does_not_begin_on_an_earlier_read_of_the_backup(tmp_path, weeks, monkeypatch):
    job, options = write_job_file(tmp_path / "job.toml"), ("--backup", f"s3://{BUCKET}/backup")
    with S3Server(tmp_path / "store") as server:
        server.configure_clients(monkeypatch)
        with weeks.start_week(job, "waiting", *options, "--failure-timeout", 1):
            wait_for_status(weeks.url, lambda status: "needs 2" in (status.reason or ""))
            weeks.start_machines(names="a")
            wait_for_status(weeks.url, lambda status: "and 1 connected" in (status.reason or ""))
            server.is_down = True
            weeks.start_machines(names="b")
            wait_for_status(weeks.url, lambda status: status.machine_count == 2)
            time.sleep(8)  # the earlier read counted after 2 s, and again before step 0
            assert not list_events(tmp_path / "waiting", "leader_elected")
            server.is_down = False
            wait_for_status(weeks.url, lambda status: status.saved_step is not None)


def test_empty_machines_complete_the_backup_of_a_finished_job_from_its_bundle(tmp_path, weeks):
    job, backup = write_job_file(tmp_path / "job.toml"), tmp_path / "backup"
    options = "--backup", backup, "--output", tmp_path / "bundle"
    machines = weeks.start_machines()
    weeks.run_week(job, "first", *options)
    kill_processes(machines)
    shutil.rmtree(backup)
    weeks.start_machines(names="cd")
    weeks.run_week(job, "empty", *options)
    expected, status = (run_json_command("status", tmp_path / n) for n in ("bundle", "backup"))
    assert all(status[key] == expected[key] for key in ("run_id", "saved_step", "chain_hash"))
    assert {event["step"] for event in list_events(tmp_path / "empty", "saved")} == {12}


def test_retired_machines_that_vote_in_the_next_job_do_not_block_their_run(tmp_path, weeks):
    first, second = (write_job_file(tmp_path / f"{seed}.toml", seed=seed) for seed in (1, 2))
    machines = weeks.start_machines(names="abcxy")
    with weeks.start_week(first, "first", "--until-step", 5, "--min-workers", 5):
        wait_for_status(weeks.url, lambda status: status.saved_step == 5)
        kill_processes(machines[3:])
        wait_for_status(weeks.url, lambda status: status.missing_machines == ("x", "y"))
        run_command("retire", weeks.url, "x", "y")
    machines = weeks.start_machines(names="xy")
    weeks.run_week(second, "second", "--min-workers", 5)
    with weeks.start_week(first, "first"):
        assert [machine.wait(TIMEOUT_S) for machine in machines] == [2, 2]
        status = wait_for_status(weeks.url, lambda status: status.state == "finished")
    assert status.run_id == describe_runs(tmp_path / "x").current.run_id


def test_overdue_voter_keeps_the_history_of_another_run(tmp_path, weeks):
    first = write_job_file(tmp_path / "1.toml", ENDLESS_STEP_COUNT)
    second = write_job_file(tmp_path / "2.toml", seed=2)
    machines = weeks.start_machines(names="abc")
    weeks.start_machines("--preemptible", names="de")
    options = "--backup", tmp_path / "backup", "--failure-timeout", 2, "--retire-after", 2
    weeks.run_week(first, "first", "--until-step", 5, "--min-workers", 5, *options)
    weeks.run_week(second, "second", "--min-workers", 5)
    kill_processes(machines)
    with weeks.start_week(first, "first", *options):
        wait_until(lambda: list_events(tmp_path / "first", "retired"), TIMEOUT_S)
        wait_for_status(weeks.url, lambda status: (status.saved_step or 0) > 5)
        weeks.start_machines(names="abc")
        wait_for_status(weeks.url, lambda status: status.worker_count == 5)
    assert not list(tmp_path.glob("?/history.retired-*"))


@pytest.mark.parametrize("witness", ["--output", "--backup"])
def test_run_that_waits_for_workers_does_not_begin_beside_a_later_one(tmp_path, weeks, witness):
    job, path = write_job_file(tmp_path / "job.toml"), tmp_path / "witness"
    weeks.start_machines()
    with weeks.start_week(job, "waiting", witness, path, "--min-workers", 3) as coordinator:
        wait_for_status(weeks.url, lambda status: "min_workers" in (status.reason or ""))
        options = ("--backup", path) * (witness == "--backup")
        run_command("train", job, "--run-dir", tmp_path / "other", *options)
        if witness == "--output":
            run_command("export", tmp_path / "other", "--output", path)
        weeks.start_machines(names="c")
        if witness == "--output":
            assert coordinator.wait(TIMEOUT_S) in (0, 1)  # 0 if it has checked the bundle itself
        else:
            wait_for_status(weeks.url, lambda s: s.saved_step or "backup has" in (s.reason or ""))
    assert not list_events(tmp_path / "waiting", "saved")


def test_waiting_coordinator_begins_no_run_beside_a_later_bundle(tmp_path, weeks):
    job, bundle = write_job_file(tmp_path / "job.toml"), tmp_path / "bundle"
    with weeks.start_week(job, "waiting", "--output", bundle) as coordinator:
        wait_for_status(weeks.url, lambda status: "needs 2 machines" in (status.reason or ""))
        run_command("train", job, "--run-dir", tmp_path / "other")
        run_command("export", tmp_path / "other", "--output", bundle)
        weeks.start_machines()
        assert coordinator.wait(TIMEOUT_S) in (0, 1)  # 0 if it has checked the bundle itself
    assert not list_events(tmp_path / "waiting", "leader_elected")


def test_coordinator_without_proof_exits_after_an_edit_of_its_job_file(tmp_path, weeks):
    job = write_job_file(tmp_path / "job.toml", ENDLESS_STEP_COUNT)
    machines = weeks.start_machines()
    with weeks.start_week(job, "run", "--failure-timeout", 2, "--retire-after", 2) as coordinator:
        wait_for_status(weeks.url, lambda status: status.saved_step)
        job.write_text(job.read_text() + format_exclusion(ENDLESS_STEP_COUNT - 1))
        wait_for_progress(weeks.url)
        kill_processes(machines)
        weeks.start_machines(names="cd")
        assert coordinator.wait(TIMEOUT_S) == 1


@pytest.mark.parametrize("has_backup", [False, True])
def test_repeated_command_exits_after_the_machines_of_its_finished_job(tmp_path, weeks, has_backup):
    job, options = write_job_file(tmp_path / "job.toml"), ("--failure-timeout", 2)
    options += ("--backup", tmp_path / "backup") * has_backup
    machines = weeks.start_machines("--exit-when-done")
    weeks.run_week(job, "run", *options)
    assert [machine.wait(TIMEOUT_S) for machine in machines] == [0, 0]
    weeks.run_week(job, "run", *options)


@pytest.mark.parametrize("case", ["standby", "until_step"])
def test_repeated_command_exits_after_another_kind_of_end(tmp_path, weeks, case):
    job, options = write_job_file(tmp_path / "job.toml"), ("--failure-timeout", 2)
    store = "--store", f"sqlite://{tmp_path / 'store.sqlite'}"
    options += store if case == "standby" else ("--until-step", 5)
    machines = weeks.start_machines("--exit-when-done")
    weeks.run_week(job, "run", *options)
    assert [machine.wait(TIMEOUT_S) for machine in machines] == [0, 0]
    weeks.run_week(job, "standby" if case == "standby" else "run", *options)


def test_repeated_command_on_a_shared_store_reports_an_incomplete_backup(tmp_path, weeks):
    job, backup = write_job_file(tmp_path / "job.toml"), tmp_path / "backup"
    options = "--backup", backup, "--output", tmp_path / "bundle", "--failure-timeout", 2
    options += "--store", f"sqlite://{tmp_path / 'store.sqlite'}"
    machines = weeks.start_machines("--exit-when-done")
    weeks.run_week(job, "run", *options)
    assert [machine.wait(TIMEOUT_S) for machine in machines] == [0, 0]
    shutil.rmtree(backup / "checkpoints")
    weeks.run_week(job, "run", *options, exit_code=5)
