"""A flipped flag of the leader. The README's known issues describe the result."""

import pytest

from tests.support.commands import run_json_command, write_job_file

SITE_CUSTOMIZE = """
import sys

if "exactring.cluster.launch.launcher_process" in sys.orig_argv:
    from exactring.cluster.control.leader import Leader
    finish_recording, flips = Leader._finish_recording, []

    def finish_and_flip(self, publisher):
        finish_recording(self, publisher)
        if publisher.published.record.step and not flips:
            flips.append(True)
            self._state.is_exiting = True

    Leader._finish_recording = finish_and_flip
"""


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the flags have no second copy")
def test_a_flipped_flag_does_not_stop_the_job(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(SITE_CUSTOMIZE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    job = write_job_file(tmp_path / "job.toml", steps=200)
    status = run_json_command("train", job, "--run-dir", tmp_path / "run", "--archive-interval", 20)
    assert status["state"] == "finished"
