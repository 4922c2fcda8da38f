"""A machine that lacks an earlier run switches to it with the rest of its cluster."""

import pytest

from exactring.storage.directories.history import HistoryStore
from exactring.storage.directories.stored_runs import describe_runs
from tests.support.cli.leaderless_leaves import terminate_machines
from tests.support.cli.run_switching import TIMEOUT_S, format_exclusion, weeks  # noqa: F401
from tests.support.commands import wait_for_status, write_job_file
from tests.support.waiting import wait_until


@pytest.mark.slow
def test_machine_that_joined_a_job_with_other_exclusions_switches_back(tmp_path, weeks):  # noqa: F811
    weeks.start_machines()
    weeks.run_week(first := write_job_file(tmp_path / "1.toml"), "first")
    second = write_job_file(tmp_path / "2.toml", extra=format_exclusion(3))
    [added] = weeks.start_machines(names="c")
    weeks.run_week(second, "second", "--until-step", 5, "--min-workers", 3)
    with weeks.start_week(first, "first"):
        wait_until(lambda: added.poll() or describe_runs(tmp_path / "c").inactive, TIMEOUT_S)
    assert added.poll() is None
    weeks.run_week(second, "second", "--min-workers", 3)


@pytest.mark.slow
def test_machines_that_joined_after_until_step_switch_to_the_next_job(tmp_path, weeks):  # noqa: F811
    machines = weeks.start_machines()
    with weeks.start_week(write_job_file(tmp_path / "1.toml"), "first", "--until-step", 5):
        wait_for_status(weeks.url, lambda status: status.state == "stopped")
        replacements = weeks.start_machines(names="cd")
        stores = [HistoryStore(tmp_path / name) for name in "cd"]
        wait_until(lambda: all(store.read_published_record() for store in stores), TIMEOUT_S)
        terminate_machines(machines, 0)
    assert all(describe_runs(tmp_path / name).current.has_ended for name in "cd")
    with weeks.start_week(write_job_file(tmp_path / "2.toml", seed=2), "second"):
        wait_for_status(weeks.url, lambda status: status.state == "finished")
    assert [machine.poll() for machine in replacements] == [None, None]
