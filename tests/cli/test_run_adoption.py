"""A leader adopts an inactive run only on the evidence of its voters, or of the operator."""

import shutil

import pytest

from exactring.storage.directories.stored_runs import describe_runs
from tests.support.cli.run_switching import TIMEOUT_S
from tests.support.cli.run_switching import weeks as weeks
from tests.support.commands import run_command, wait_for_progress, wait_for_status, write_job_file

pytestmark = pytest.mark.slow


def kill_machines(machines):
    for machine in machines:
        machine.kill()
        machine.wait(TIMEOUT_S)


@pytest.mark.parametrize("earlier_names", [("other", "inactive"), ("inactive", "other")])
def test_retirement_in_one_run_adopts_no_old_head_of_another(tmp_path, weeks, earlier_names):
    jobs = {
        name: write_job_file(tmp_path / f"{name}.toml", seed=len(name)) for name in earlier_names
    }
    machines = weeks.start_machines(names="abc")
    for name in earlier_names:
        weeks.run_week(jobs[name], name, "--until-step", 5, "--min-workers", 3)
    kill_machines(machines[:1])
    weeks.run_week(jobs["inactive"], "inactive", "--until-step", 9)
    kill_machines(machines[1:])
    weeks.start_machines(names="ad")
    with weeks.start_week(jobs["other"], "other"):
        wait_for_status(weeks.url, lambda status: status.missing_machines == ("b", "c"))
        run_command("retire", weeks.url, "b", "c")
        wait_for_status(weeks.url, lambda status: status.state == "finished")
    with weeks.start_week(jobs["inactive"], "inactive-with-a-lost-store"):
        status = wait_for_status(
            weeks.url, lambda s: s.saved_step is not None or s.missing_machines == ("b", "c")
        )
    assert status.saved_step is None and "Every voter is needed" in status.reason


@pytest.mark.parametrize("replacement_names", ["de", "bc"])
def test_operator_can_accept_the_loss_of_most_voters_of_an_inactive_run(
    tmp_path, weeks, replacement_names
):
    machines, first = weeks.start_machines(names="abc"), write_job_file(tmp_path / "1.toml")
    weeks.run_week(first, "first", "--until-step", 5, "--min-workers", 3)
    run_id = describe_runs(tmp_path / "a").current.run_id
    kill_machines(machines[1:])
    for name in "bc":
        shutil.rmtree(tmp_path / name)
    weeks.start_machines(names=replacement_names)
    second = write_job_file(tmp_path / "2.toml", 10**6, seed=2)
    with weeks.start_week(second, "second", "--failure-timeout", 1):
        wait_for_status(weeks.url, lambda status: status.saved_step and status.worker_count == 3)
        status = wait_for_status(weeks.url, lambda s: "the inactive run" in (s.reason or ""))
        assert "b, c" in status.reason and "--accept-unknown-saves" in status.reason
        run_command("retire", weeks.url, "b", "c", "--accept-unknown-saves")
        machines[0].terminate()
        assert machines[0].wait(TIMEOUT_S) == 0
    with weeks.start_week(first, "first-with-a-lost-store", "--until-step", 5):
        status = wait_for_status(weeks.url, lambda status: status.saved_step is not None)
    assert (status.run_id, status.saved_step) == (run_id, 5)


def test_restored_disk_of_one_of_two_voters_prevents_an_adoption(tmp_path, weeks):
    machines, first = weeks.start_machines(), write_job_file(tmp_path / "1.toml", 10**6)
    weeks.run_week(first, "first", "--until-step", 5)
    kill_machines(machines[:1])
    shutil.copytree(tmp_path / "a", tmp_path / "backup-of-a")
    machines[:1] = weeks.start_machines(names="a")
    weeks.run_week(first, "first", "--until-step", 50)  # only an ended run releases b to job 2
    kill_machines([machines.pop()])
    machines += weeks.start_machines(names="c")
    with weeks.start_week(first, "first"):
        wait_for_status(weeks.url, lambda status: status.missing_machines == ("b",))
        run_command("retire", weeks.url, "b")
        wait_for_status(weeks.url, lambda status: (status.saved_step or 0) > 50)
        wait_for_progress(weeks.url)
    kill_machines(machines)
    shutil.rmtree(tmp_path / "a")
    (tmp_path / "backup-of-a").rename(tmp_path / "a")
    weeks.start_machines(names="abd")
    weeks.run_week(write_job_file(tmp_path / "2.toml", seed=2), "second", "--min-workers", 3)
    with weeks.start_week(first, "first-with-a-lost-store"):
        status = wait_for_status(
            weeks.url, lambda s: s.saved_step is not None or "the disk of a " in (s.reason or "")
        )
    assert status.saved_step is None
