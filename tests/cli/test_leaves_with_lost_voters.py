"""Planned leaves of the voters of an unexported inactive run, of which another voter is lost."""

import shutil

import pytest

from exactring.storage.directories.stored_runs import describe_runs
from tests.support.cli.run_switching import TIMEOUT_S
from tests.support.cli.run_switching import weeks as weeks
from tests.support.commands import run_json_command, wait_for_status, write_job_file

pytestmark = pytest.mark.slow


def replace_voters(directory, weeks, job, lost_names, *options):
    """Run job on a, b and c, and release them in the next week. Return the run id."""
    machines = dict(zip("abc", weeks.start_machines(names="abc"), strict=True))
    weeks.run_week(job, "first", "--min-workers", 3, *options)
    run_id = describe_runs(directory / "a").current.run_id
    for name in lost_names:
        machines[name].kill()
        machines.pop(name).wait(TIMEOUT_S)
    weeks.start_machines(names="def")
    with weeks.start_week(write_job_file(directory / "2.toml", 10**6, seed=2), "second"):
        wait_for_status(weeks.url, lambda s: s.saved_step and s.worker_count == 3 + len(machines))
        for machine in machines.values():
            machine.terminate()
        assert {machine.wait(TIMEOUT_S) for machine in machines.values()} == {0}
    for name in "abc":
        shutil.rmtree(directory / name)
    return run_id


@pytest.mark.parametrize(("lost_names", "store_name"), [("c", "first"), ("bc", "empty")])
def test_finished_run_needs_neither_lost_nor_released_voters(
    tmp_path, weeks, lost_names, store_name
):
    job = write_job_file(tmp_path / "1.toml", steps=12)
    run_id = replace_voters(tmp_path, weeks, job, lost_names)
    with weeks.start_week(job, store_name):
        status = wait_for_status(weeks.url, lambda status: status.state == "finished")
        result = run_json_command("export", weeks.url, "--output", tmp_path / "bundle")
    assert (status.run_id, status.saved_step, result["checkpoint_steps"][-1]) == (run_id, 12, 12)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="c may know a later step")
def test_voters_of_a_stopped_run_leave_without_the_lost_one(tmp_path, weeks):
    replace_voters(tmp_path, weeks, write_job_file(tmp_path / "1.toml"), "c", "--until-step", 5)


@pytest.mark.parametrize(
    ("names", "store_name"), [("bc", "empty"), ("ab", "first"), ("ac", "empty")]
)
def test_finished_job_shrinks_to_two_machines_beside_an_unexported_finished_run(
    tmp_path, weeks, names, store_name
):
    machines, job = weeks.start_machines(names="abc"), write_job_file(tmp_path / "1.toml", steps=12)
    weeks.run_week(job, "first", "--min-workers", 3)
    run_id = describe_runs(tmp_path / "a").current.run_id
    second = write_job_file(tmp_path / "2.toml", steps=12, seed=2)
    with weeks.start_week(second, "second", "--min-workers", 3):
        wait_for_status(weeks.url, lambda status: status.state == "finished")
        machines[0].terminate()
        assert machines[0].wait(TIMEOUT_S) == 0
    for machine in machines[1:]:
        machine.kill()
        machine.wait(TIMEOUT_S)
    weeks.start_machines(names=names)
    with weeks.start_week(job, store_name):
        status = wait_for_status(weeks.url, lambda status: status.state == "finished")
        result = run_json_command("export", weeks.url, "--output", tmp_path / "bundle")
    assert (status.run_id, status.saved_step, result["checkpoint_steps"][-1]) == (run_id, 12, 12)


def test_finished_job_shrinks_to_two_machines_after_the_replay_of_a_stopped_run(tmp_path, weeks):
    job, run, bundle = (
        write_job_file(tmp_path / "1.toml", 12),
        tmp_path / "run",
        tmp_path / "bundle",
    )
    run_json_command("train", job, "--run-dir", run, "--threads", 1, "--until-step", 6)
    run_json_command("export", run, "--output", bundle)
    machines = weeks.start_machines(names="abc")
    weeks.run_week(bundle, "replay", "--min-workers", 3)
    second = write_job_file(tmp_path / "2.toml", steps=12, seed=2)
    with weeks.start_week(second, "second", "--min-workers", 3):
        wait_for_status(weeks.url, lambda status: status.state == "finished")
        machines[0].terminate()
        assert machines[0].wait(TIMEOUT_S) == 0
    for machine in machines[1:]:
        machine.kill()
        machine.wait(TIMEOUT_S)
    weeks.start_machines(names="ab")
    with weeks.start_week(bundle, "replay"):
        wait_for_status(weeks.url, lambda status: status.saved_step == 6)
