"""A flipped flag of the leader must not end the job."""

import pytest

from tests.support.commands import run_json_command, write_job_file

SITE_CUSTOMIZE = """
import sys

if "exactring.cluster.launch.launcher_process" in sys.orig_argv:
    from exactring.cluster.control.leader import Leader
    handle, flips = Leader.handle, []

    def handle_and_flip(self, event, now_s):
        actions = handle(self, event, now_s)
        if self.published and self.published.record.step and flips in ([], [self] * {is_lasting}):
            flips[:] = [self]
            assert type(self.{flag}) is bool
            self.{flag} = True
            open({marker!r}, "w").close()
        return actions

    Leader.handle = handle_and_flip
"""


@pytest.mark.slow
@pytest.mark.parametrize(
    "flag",
    [
        "_state.is_exiting",
        "_state.recovery.is_complete",
        "_state.recovery.generation.is_complete",
        "_is_done",
        "_needs_backup",
    ],
)
def test_a_flipped_flag_does_not_stop_the_job(tmp_path, monkeypatch, flag):
    marker, is_lasting = tmp_path / "flipped", flag == "_is_done"  # each pass overwrites that one
    code = SITE_CUSTOMIZE.format(flag=flag, marker=str(marker), is_lasting=is_lasting)
    (tmp_path / "sitecustomize.py").write_text(code)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    job = write_job_file(tmp_path / "job.toml", steps=200)
    status = run_json_command("train", job, "--run-dir", tmp_path / "run", "--archive-interval", 20)
    assert marker.exists() and status["state"] == "finished"
