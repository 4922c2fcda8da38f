"""When a repeated coordinator without workers may report the end of its job."""

import time
from functools import partial
from pathlib import Path

import pytest
from msgspec.structs import replace

from exactring.cluster.coordinator.finished_outputs import FinishedOutputs
from exactring.cluster.coordinator.finished_training import _Head, _read_outcome
from exactring.cluster.settings import CoordinatorSettings, RunOptions, RunSettings
from exactring.cluster.status import Status
from exactring.cluster.validation_log import encode_result
from exactring.errors import IncompleteCopyError
from exactring.storage.backups.store import BackupStore
from tests.support.jobs import build_job
from tests.support.ledgers import build_ledger
from tests.support.records import build_history

JOB = build_job(steps=6)


def read_outcome(directory, idle_s=0, events=b"", rows_hash="rows", outcome=None, **fields):
    run, history = RunSettings(job=JOB, **fields), build_history(JOB, build_ledger(JOB))
    history = replace(history, record=replace(history.record, settings_hash=run.hash_settings()))
    settings = CoordinatorSettings(
        run=run, run_directory=directory, host="", port=0, hash_validation_rows=lambda: rows_hash
    )
    idle_since_s = time.monotonic() - idle_s
    head = _Head(history.record, history.entries, history.entries[-1])
    (outputs := FinishedOutputs(settings)).validated_outcome = outcome
    return _read_outcome(settings, outputs, head, events, idle_since_s)


def test_job_without_other_outputs_has_ended(tmp_path):
    assert read_outcome(tmp_path).saved_step == JOB.steps


def test_manifest_of_the_last_step_is_no_complete_backup(tmp_path, monkeypatch):
    monkeypatch.setattr(BackupStore, "find_newest_step", lambda _: JOB.steps)
    assert read_outcome(tmp_path, options=RunOptions(backup_path=tmp_path / "backup")) is None


def test_logged_results_count_only_for_the_same_rows(tmp_path):
    result = {"step": JOB.steps, "rows_hash": "rows", "log_loss": 0.5}
    events = encode_result(0.0, result | {"weights_hash": build_ledger(JOB)[-1].weights_hash})
    read = partial(read_outcome, tmp_path, events=events, validation_inputs=(Path("holdout"),))
    assert read().best_step == JOB.steps
    assert read(rows_hash="other") is None and read(events=b"") is None
    with pytest.raises(IncompleteCopyError, match=r"steps \[6\] were not validated on these rows"):
        read(rows_hash="other", idle_s=60)


def test_results_of_another_leader_count_for_the_same_head_and_rows(tmp_path):
    status = Status(state="finished", chain_hash=build_ledger(JOB)[-1].chain_hash, best_step=3)
    read = partial(read_outcome, tmp_path, validation_inputs=(Path("holdout"),))
    assert read(outcome=(status, "rows")).best_step == 3
    assert read(outcome=(status, "other")) is None
    assert read(outcome=(replace(status, chain_hash="other"), "rows")) is None


def test_incomplete_backup_is_reported_if_no_worker_connects(tmp_path):
    with pytest.raises(IncompleteCopyError, match="is incomplete: it has no intact step 6"):
        read_outcome(tmp_path, idle_s=60, options=RunOptions(backup_path=tmp_path / "backup"))
