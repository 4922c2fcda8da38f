"""A machine whose history is damaged still knows the job of its chunks."""

import pytest

from exactring.cluster.disk.history import HistoryStore
from exactring.cluster.disk.inactive_runs import describe_runs
from tests.support.backups import flip_bit
from tests.support.jobs import build_job
from tests.support.ledgers import build_ledger
from tests.support.records import build_history


@pytest.mark.parametrize(
    ("has_checkpoint", "pattern"),
    [
        (False, "ledger-*"),
        (True, "ledger-*"),
        pytest.param(
            True, "state.json", marks=pytest.mark.xfail(strict=True, reason="it names the job")
        ),
    ],
)
def test_checkpoints_keep_a_damaged_history_bound_to_its_job(tmp_path, has_checkpoint, pattern):
    store, history = HistoryStore(tmp_path), build_history(job := build_job(), build_ledger(job))
    disk_id = store.open_for_writing()
    store.store_published(history)
    if has_checkpoint:
        (tmp_path / "checkpoints/step-000000001").mkdir(parents=True, exist_ok=True)
        (tmp_path / "checkpoints/step-000000001/0.chunks").touch()
    flip_bit(next(tmp_path.glob(f"history/{pattern}")))
    assert store.open_for_writing() != disk_id
    current = describe_runs(tmp_path).current
    expected = history.record.settings_hash if has_checkpoint else None
    assert (current and current.settings_hash) == expected
