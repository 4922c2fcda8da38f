"""A machine that lacks an earlier run switches to it with the rest of its cluster."""

import pytest

from exactring.cluster.disk.inactive_runs import describe_runs
from tests.cli.test_run_switching import TIMEOUT_S, format_exclusion, weeks  # noqa: F401
from tests.support.commands import write_job_file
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
