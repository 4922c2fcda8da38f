"""Helpers that cluster/test_restored_disk.py shares with other tests."""

from exactring.cluster.replica import Replica
from exactring.storage.commit_record import MachineId
from tests.support.cluster.history_store import LEDGER, commit_entries


def publish_record(directory, sequence, names, is_published=True):
    store = Replica(directory)
    store.open_for_writing()
    store.store_promise(1, "leader")
    members = tuple(MachineId(name, name) for name in names)
    assert commit_entries(store, sequence, [LEDGER[sequence - 1]], members=members)
    if is_published:
        store.mark_published((1, sequence))
