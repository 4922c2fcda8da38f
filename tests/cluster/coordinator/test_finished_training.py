"""When a repeated coordinator without workers may report the end of its job."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from exactring.cluster.coordinator.finished_training import _read_outcome
from exactring.cluster.settings import CoordinatorSettings, RunOptions, RunSettings
from exactring.storage.backups.store import BackupStore
from tests.support.jobs import build_job
from tests.support.ledgers import build_ledger
from tests.support.records import build_history

JOB = build_job(steps=6)


def read_outcome(directory, **fields):
    run, history = RunSettings(job=JOB, **fields), build_history(JOB, build_ledger(JOB))
    history = replace(history, record=replace(history.record, settings_hash=run.hash_settings()))
    settings = CoordinatorSettings(run=run, run_directory=directory, host="", port=0)
    return _read_outcome(settings, history, b"")


def test_job_without_other_outputs_has_ended(tmp_path):
    assert read_outcome(tmp_path).saved_step == JOB.steps


def test_manifest_of_the_last_step_is_no_complete_backup(tmp_path, monkeypatch):
    monkeypatch.setattr(BackupStore, "find_newest_step", lambda _: JOB.steps)
    assert read_outcome(tmp_path, options=RunOptions(backup_path=tmp_path / "backup")) is None


def test_logged_results_may_be_those_of_other_rows(tmp_path, monkeypatch):
    monkeypatch.setattr(
        "exactring.cluster.coordinator.finished_training.add_logged_results",
        lambda status, *_: replace(status, best_step=1),
    )
    assert read_outcome(tmp_path, validation_inputs=(Path("holdout"),)) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it waits for the workers")
def test_job_with_a_backup_reports_any_outcome(tmp_path):
    assert read_outcome(tmp_path, options=RunOptions(backup_path=tmp_path / "backup"))
