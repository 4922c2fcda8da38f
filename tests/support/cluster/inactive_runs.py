"""Data directories that have one run in runs/, and serve handover requests."""

from contextlib import ExitStack

import pytest

from exactring.cluster.machine.handover.sender import CopySender
from exactring.cluster.replica import Replica
from exactring.storage.commit_record import MachineId
from exactring.storage.directories.run_paths import list_run_directories
from tests.support.cluster.handover_copies import TIMEOUT_S, DataDirectory
from tests.support.cluster.history_store import LEDGER, commit_entries


class Cluster:
    """The first voter_count machines are the voters of a run in runs/."""

    def __init__(self, path, stack, zones, voter_count):
        self.machines = [DataDirectory(path / f"m{i}", zone, stack) for i, zone in enumerate(zones)]
        voters = self.machines[:voter_count]
        self.stores = [Replica(item.path / "runs/unknown-00000000") for item in voters]
        names, disk_ids = (m.path.name for m in voters), (s.open_for_writing() for s in self.stores)
        self.members = tuple(map(MachineId, names, disk_ids))
        for store in self.stores:
            store.store_promise(1, "leader")
            assert commit_entries(store, 1, LEDGER[:5], members=self.members)
            store.mark_published((1, 1))

    def hand_over(self, leaving, staying):
        for machine in leaving:
            peers = [item.peer for item in staying]
            assert CopySender(machine.path, None).confirm_copies(peers, TIMEOUT_S).is_complete


@pytest.fixture
def create_cluster(tmp_path):
    with ExitStack() as stack:
        yield lambda *arguments: Cluster(tmp_path, stack, *arguments)


def read_states(machines):
    stores = {m.path.name: Replica(p) for m in machines for p in list_run_directories(m.path)}
    return {MachineId(name, s.read_disk_id()): s.read_machine_state() for name, s in stores.items()}
