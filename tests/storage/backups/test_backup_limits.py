"""A backup holds the ledger of every job that a bundle holds."""

from msgspec.structs import replace

from exactring.storage.backups.store import BackupStore
from exactring.storage.ledger.entry import link_entry
from tests.support.jobs import build_job
from tests.support.ledgers import build_ledger
from tests.support.records import build_history


def test_ledger_of_16000_tensors_is_read_back(tmp_path, monkeypatch):
    job, store = build_job(), BackupStore(tmp_path / "backup")
    entry = link_entry(job, None, replace(build_ledger(job)[0], tensor_hashes=("0" * 8,) * 16_000))
    history = build_history(job, [entry])
    monkeypatch.setattr(store.checkpoints, "has_intact_chunks", lambda _: True)
    monkeypatch.setattr(store.checkpoints, "has_valid_upload", lambda _: True)
    store.write_manifest(history, ())
    assert store.has_history(history, ())
