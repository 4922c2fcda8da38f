"""One damaged file of a `train` directory is replaced from a copy, and a log is not required."""

import json
import subprocess

import pytest

from exactring import api
from exactring.saved_state.best_checkpoint import BestCheckpoint, BestRecord
from exactring.storage.commit_record import CheckpointId
from tests.support.commands import COMMAND, COMMAND_TIMEOUT_S, write_job_file


def test_no_flipped_bit_of_the_best_record_deletes_the_best_checkpoint(tmp_path):
    best, hashes = BestCheckpoint(tmp_path), {"chain_hash": "1" * 64, "rows_hash": "2" * 64}
    best.store.write_manifest(102, b"manifest")
    record = BestRecord(checkpoint=CheckpointId(102, "0" * 64), log_loss=0.5, **hashes)
    best.offer_record(record)
    content = (path := tmp_path / "best/best.json").read_bytes()
    for bit_index in range(8 * len(content)):
        path.write_bytes((int.from_bytes(content) ^ 1 << bit_index).to_bytes(len(content)))
        best.delete_candidates()
        assert (best.read_record(), any(tmp_path.rglob("*.manifest"))) == (record, True)


def test_a_deleted_best_record_is_read_from_its_copy(tmp_path):
    best, hashes = BestCheckpoint(tmp_path), {"chain_hash": "1" * 64, "rows_hash": "2" * 64}
    assert best.read_record(is_required=True) is None
    best.store.write_manifest(102, b"manifest")
    record = BestRecord(checkpoint=CheckpointId(102, "0" * 64), log_loss=0.5, **hashes)
    best.offer_record(record)
    (tmp_path / "best/best.json").unlink()
    best.delete_candidates()
    assert (best.read_record(), any(tmp_path.rglob("*.manifest"))) == (record, True)


def test_a_superseded_best_checkpoint_is_deleted_with_its_record(tmp_path):
    best, hashes = BestCheckpoint(tmp_path), {"chain_hash": "1" * 64, "rows_hash": "2" * 64}
    for step in (10, 20):
        best.store.write_manifest(step, b"manifest")
        checkpoint = CheckpointId(step, "0" * 64)
        best.offer_record(BestRecord(checkpoint=checkpoint, log_loss=1 / step, **hashes))
        best.delete_candidates()
    assert [path.name for path in best.store.list_step_directories()] == ["step-000000020"]
    assert (tmp_path / "best/step-000000020/best.json").exists()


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
