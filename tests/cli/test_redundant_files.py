"""One damaged file of a `train` directory is replaced from a copy, and a log is not required."""

import json
import subprocess

import pytest

from exactring import api
from exactring.compat.directories.best_checkpoint import BestRecord, read_best_record
from exactring.errors import InputError
from exactring.storage.checksummed_json import encode_value
from exactring.storage.commit_record import CheckpointId
from tests.support.commands import COMMAND, COMMAND_TIMEOUT_S, write_job_file


def test_a_damaged_or_deleted_best_record_of_an_earlier_release_is_read_from_its_copy(tmp_path):
    assert read_best_record(tmp_path, is_required=True) is None
    hashes = {"chain_hash": "1" * 64, "rows_hash": "2" * 64}
    record = BestRecord(checkpoint=CheckpointId(102, "0" * 64), log_loss=0.5, **hashes)
    path, copy_path = tmp_path / "best/best.json", tmp_path / "best/step-000000102/best.json"
    copy_path.parent.mkdir(parents=True)
    copy_path.write_bytes(content := encode_value(record) + b"\n")
    assert read_best_record(tmp_path, is_required=True) == record
    for bit_index in range(8 * len(content)):
        path.write_bytes((int.from_bytes(content) ^ 1 << bit_index).to_bytes(len(content)))
        assert read_best_record(tmp_path, is_required=True) == record
    copy_path.unlink()
    path.write_bytes(content[:20])
    assert read_best_record(tmp_path, is_required=False) is None
    with pytest.raises(InputError, match=r"best\.json"):
        read_best_record(tmp_path, is_required=True)


def test_export_takes_damaged_manifests_from_the_machines(tmp_path):
    options = api.RunOptions(archive_interval=4)
    api.train(write_job_file(tmp_path / "job.toml"), run := tmp_path / "run", options=options)
    paths = list(run.glob("coordinator/checkpoints/*/*.manifest"))
    assert paths
    for path in paths:
        path.write_bytes(path.read_bytes()[::-1])
    assert list(api.export(run, tmp_path / "bundle").checkpoint_steps) == [4, 8, 12]


@pytest.mark.parametrize("unbuffered", ["", "1"])
def test_train_finishes_with_an_unwritable_standard_error(tmp_path, monkeypatch, unbuffered):
    monkeypatch.setenv("PYTHONUNBUFFERED", unbuffered)
    job = write_job_file(tmp_path / "job.toml")
    command = [*COMMAND, "train", job, "--run-dir", tmp_path / "run", "--json"]
    with open("/dev/full", "wb") as log:
        output = subprocess.check_output(command, stderr=log, timeout=COMMAND_TIMEOUT_S)
    assert json.loads(output)["state"] == "finished"
