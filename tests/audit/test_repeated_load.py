"""A bit that flips in the job between its file and the coordinator must change no hash."""

import logging

import msgspec
import pytest

from exactring.audit import run_settings
from exactring.cluster.settings import RunOptions
from exactring.errors import ExactringError
from tests.support.cluster.job_endings import use_prelude
from tests.support.commands import run_command, write_job_file

FLIP_PRELUDE = """
import msgspec
from exactring.cluster.launch import launcher
encode_settings = launcher.encode_settings

def flip_and_encode(settings):
    msgspec.structs.force_setattr(settings.run.job, "seed", settings.run.job.seed ^ 4)
    return encode_settings(settings)

launcher.encode_settings = flip_and_encode
"""


def load_with_flips(tmp_path, monkeypatch, masks):
    """Each load has the next of masks in its seed. Return the job and the job without a flip."""
    path, load_job, masks = write_job_file(tmp_path / "job.toml"), run_settings.load_job, [*masks]

    def load_faulty_job(*arguments):
        job, paths = load_job(*arguments)
        logging.getLogger("exactring.audit.run_settings").warning("a warning of the load")
        return msgspec.structs.replace(job, seed=job.seed ^ (masks.pop(0) if masks else 0)), paths

    monkeypatch.setattr(run_settings, "load_job", load_faulty_job)
    run = run_settings.load_run_settings(path, RunOptions(), tmp_path / "run")
    return run.job, load_job(path)[0]


@pytest.mark.parametrize("masks", [[], [4], [0, 4]])
def test_one_wrong_load_changes_neither_the_job_nor_its_warnings(
    tmp_path, monkeypatch, caplog, masks
):
    actual, expected = load_with_flips(tmp_path, monkeypatch, masks)
    assert actual == expected
    assert caplog.messages == ["a warning of the load"]


def test_loads_that_never_agree_are_refused(tmp_path, monkeypatch):
    with pytest.raises(ExactringError, match="another job hash") as error:
        load_with_flips(tmp_path, monkeypatch, [1, 2, 4, 8])
    assert error.value.exit_code == 1


@pytest.mark.slow
def test_train_publishes_nothing_of_a_job_that_changed_after_its_load(tmp_path, monkeypatch):
    arguments = "train", write_job_file(tmp_path / "job.toml"), "--run-dir", tmp_path / "run"
    use_prelude(monkeypatch, FLIP_PRELUDE)
    result = run_command(*arguments, exit_code=1)
    assert "changed in memory" in result.stderr
    monkeypatch.undo()
    run_command(*arguments)  # a run of the other job would refuse it
