"""Helpers that cluster/test_handover_copies.py shares with other tests."""

from contextlib import ExitStack, closing

import pytest

from exactring.cluster.machine.handover.receiver import CopyReceiver
from exactring.cluster.machine.peer_registry import PeerRegistry
from exactring.cluster.network.chunk_transfer import DiskRequest, receive_request, send_chunks
from exactring.cluster.network.handover_messages import PeerNotice
from exactring.cluster.protocol import Peer
from exactring.cluster.replica import Replica
from exactring.storage.checkpoints.chunk_file import ChunkState
from exactring.storage.checkpoints.manifest import hash_chunk_state
from exactring.storage.commit_record import MachineId
from exactring.transport.endpoint import Endpoint

TIMEOUT_S = 60.0


def build_chunk(step, index):
    state = f"{step:4} {index:4}".encode()
    return ChunkState(index, hash_chunk_state(state), state)


class DataDirectory:
    def __init__(self, path, zone, stack, is_preemptible=False):
        self.path, self.is_preemptible, history = path, is_preemptible, Replica(path)
        self.store, disk_id = history.checkpoints, history.open_for_writing()
        history.store_promise(1, "leader", "0" * 64)
        self.receiver, self.peer_registry = (
            CopyReceiver(path, disk_id, is_preemptible=is_preemptible),
            PeerRegistry(path, (), None),
        )
        endpoint = stack.enter_context(closing(Endpoint("127.0.0.1", 0, None, self._serve_request)))
        self.peer = Peer(MachineId(path.name, disk_id), ("127.0.0.1", endpoint.port), zone)

    def _serve_request(self, connection):
        if isinstance(request := receive_request(connection), DiskRequest):
            states = self.store.read_chunks(request.step, request.chunks, request.is_durable)
            send_chunks(connection, states)
        elif isinstance(request, PeerNotice):
            self.peer_registry.serve_notice(connection, request)
        else:
            self.receiver.serve_request(connection, request)

    def write_chunk(self, step, index, is_damaged=False):
        chunk = build_chunk(step, index)
        self.store.write_chunks(step, [chunk._replace(content=b"x" * 9) if is_damaged else chunk])

    def has_chunk(self, step, index):
        return None not in self.store.read_chunks(step, [build_chunk(step, index)[:2]])


@pytest.fixture
def create_directories(tmp_path):
    """The last preemptible_count machines are preemptible."""
    with ExitStack() as stack:
        yield lambda zones, preemptible_count=0: [
            DataDirectory(tmp_path / f"m{i}", zone, stack, i >= len(zones) - preemptible_count)
            for i, zone in enumerate(zones)
        ]
