"""A restarted coordinator resumes a stopped job even if the clock was set back since the stop."""

import sys

import pytest

from exactring.storage.directories.history import HistoryStore
from tests.support import commands
from tests.support.cli.run_switching import weeks  # noqa: F401

OFFSET_CLOCK_PROGRAM = (
    "import time; get_time = time.time; time.time = lambda: get_time() + 3600;"
    "from exactring.cli.main import main; main()"
)


@pytest.mark.slow
def test_restart_resumes_after_a_stop_with_a_later_time(tmp_path, weeks, monkeypatch):  # noqa: F811
    weeks.start_machines("--threads", 1)
    job = commands.write_job_file(tmp_path / "1.toml", commands.ENDLESS_STEP_COUNT)
    with monkeypatch.context() as patch:
        patch.setattr(commands, "COMMAND", [sys.executable, "-c", OFFSET_CLOCK_PROGRAM])
        with weeks.start_week(job, "first"):
            commands.wait_for_progress(weeks.url)
            step = commands.run_json_command("stop", weeks.url)["saved_step"]
    weeks.run_week(job, "first", "--until-step", step + 5)
    assert HistoryStore(tmp_path / "first").read_published_record().step == step + 5
