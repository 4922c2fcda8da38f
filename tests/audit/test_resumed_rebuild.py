"""An interrupted and repeated `rebuild` gives the verdict of an uninterrupted one."""

from unittest.mock import Mock

import pytest

from exactring.audit.rebuild import rebuild_dataset
from exactring.errors import MismatchError
from tests.support.audit.rebuild import (
    ROW_COUNT,
    build_bundle,
    build_rows,
    define_format_fixture,
    edit_lineage,
    write_rows,
)
from tests.support.audit.rebuilt_exclusions import collect_claims
from tests.support.exclusions import exclude_values
from tests.support.ingest.prepare_resume import interrupt_saves

format_version = define_format_fixture(3, 4)
FILE_COUNT = 4


@pytest.fixture
def erased_bundle(tmp_path, monkeypatch):
    """Its last file has an excluded record. Later commands save a checkpoint after each file."""
    for index in range(FILE_COUNT):
        write_rows(tmp_path / "loans" / f"{index}.csv", build_rows(index))
    filters = [exclude_values("id", "L150")]
    bundle = build_bundle(tmp_path, tmp_path / "loans", keys=["id"], excluded_filters=filters)
    monkeypatch.setattr("exactring.engines.task_runner.MAX_INTERVAL_S", 0)
    monkeypatch.setattr(
        "exactring.compat.readers.fitting.schema.INFERENCE_ROW_COUNT", ROW_COUNT // 2
    )
    monkeypatch.setattr("exactring.engines.task_runner.MAX_INTERVAL_S", 0)
    monkeypatch.setattr("exactring.ingest.scan.stage.MIN_TASK_CELL_COUNT", 0)
    return bundle


def rebuild_with_interruption(directory):
    """Interrupt the last pass near its end, and repeat the command."""
    arguments = [directory / name for name in ("bundle", "loans", "rebuilt")]
    with pytest.MonkeyPatch.context() as patch, pytest.raises(KeyboardInterrupt):
        interrupt_saves(patch, 2 * FILE_COUNT + 1)
        patch.setattr(
            "exactring.ingest.encode.commit.commit_parts", Mock(side_effect=KeyboardInterrupt)
        )
        rebuild_dataset(*arguments)
    with pytest.MonkeyPatch.context() as patch:  # the checkpoint has every scan
        patch.setattr("exactring.ingest.scan.task.SplitHasher", Mock(side_effect=AssertionError))
        return rebuild_dataset(*arguments)


def test_unchanged_files_are_accepted(erased_bundle, tmp_path):
    assert rebuild_with_interruption(tmp_path).warnings == []


def test_an_erasure_that_never_happened_is_refused(erased_bundle, tmp_path):
    claims = collect_claims(tmp_path / "dataset", 'values = ["L50"]')
    del claims["job_items"]
    edit_lineage(erased_bundle, lambda lineage: lineage.update(exclusions=claims))
    with pytest.raises(MismatchError, match="selects record 50,"):
        rebuild_with_interruption(tmp_path)


def test_an_edited_file_without_excluded_records_is_refused(erased_bundle, tmp_path):
    path = tmp_path / "loans" / "1.csv"
    path.write_text(path.read_text().replace('"none"', "none", 1))
    with pytest.raises(MismatchError, match="excluded none of its records"):
        rebuild_with_interruption(tmp_path)
