"""A machine without a vote copies the small blobs with the history."""

from contextlib import closing

from msgspec.structs import replace

from exactring.cluster.network.blob_transfer import send_blobs
from exactring.cluster.network.chunk_transfer import BlobRequest, receive_request
from exactring.cluster.protocol import CopyHistory
from exactring.cluster.replica import Replica
from exactring.cluster.worker.resources import Resources
from exactring.cluster.worker.state import history_copy
from exactring.storage.blob_store import PART_BYTES
from exactring.transport.endpoint import Endpoint
from tests.support.backups import flip_bit
from tests.support.jobs import build_job
from tests.support.ledgers import build_ledger
from tests.support.records import build_history


def test_copy_of_a_history_includes_its_intact_blobs(tmp_path):
    source, target, job = Replica(tmp_path / "a"), Replica(tmp_path / "b"), build_job()
    for store in (source, target):
        store.open_for_writing()
    sizes = 1, PART_BYTES, PART_BYTES + 1, PART_BYTES + 2
    lineage_hash, *hashes = (source.blobs.add_blob(bytes(size)) for size in sizes)
    history = build_history(job, build_ledger(job))
    record = replace(history.record, lineage_hash=lineage_hash, sidecar_hashes=tuple(hashes))
    source.store_published(replace(history, record=record))
    flip_bit(source.blobs.get_path(hashes.pop()))
    target.store_promise(record.epoch, "leader")

    def serve_request(connection):
        if isinstance(request := receive_request(connection), BlobRequest):
            send_blobs(connection, source.blobs, request.hashes)
        else:
            history_copy.serve_history(Resources(None, source, None, None), connection, request)

    with closing(Endpoint("127.0.0.1", 0, None, serve_request)) as endpoint:
        request = CopyHistory(leader_id="leader", source=("127.0.0.1", endpoint.port))
        history_copy.copy_history(Resources(None, target, None, None), request, lambda _: None)
    assert target.read_published_record() == record
    assert set(target.read_machine_state().file_hashes) == {lineage_hash, *hashes}
