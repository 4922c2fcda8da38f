"""The records of a holder-only worker that recomputes another machine's slices.

Such a machine need not have the dataset. It then asks a computing worker to read them again.
"""

import contextlib
import functools
import threading
from pathlib import Path
from typing import NoReturn

import numpy as np

from exactring.cluster.network.chunk_transfer import (
    PeerRequest,
    RecordRequest,
    receive_request,
    send_chunks,
    send_request,
)
from exactring.cluster.worker.cancellation import Cancellation, CancelledError
from exactring.cluster.worker.engine import Engine
from exactring.cluster.worker.state.loading import ChunksUnavailableError
from exactring.datasets.batches import allocate_batch
from exactring.datasets.source import open_source
from exactring.errors import CorruptionError, ExactringError, InputError
from exactring.job.arrays import Batch, Int64Array
from exactring.object_store import S3Path
from exactring.step.slice_pass import ReadRecords
from exactring.storage.checkpoints.manifest import HASH_SIZE, hash_chunk_state
from exactring.transport.connection import Connection
from exactring.transport.endpoint import open_request_connection

_RECORDS_PER_REQUEST = 1 << 19  # their indices fit MAX_REQUEST_BYTES


class CheckedRecords:
    """A SliceSource for one generation."""

    def __init__(
        self,
        engine: Engine,
        dataset: Path | None,
        peer_address: tuple[str, int],
        cancellation: Cancellation,
    ) -> None:
        self.schedule, self._engine = engine.schedule, engine
        self._peer_address, self._cancellation = peer_address, cancellation
        self._connection: Connection | None = None
        self._connection_lock = threading.Lock()  # a long check reads beside the next step's read
        if not isinstance(dataset, S3Path):  # only computing machines cache its shards
            with contextlib.suppress(InputError), engine.resources.watchdog.watch_operation():
                self._engine = engine._replace(source=open_source(engine.job, dataset))

    def open_slice(self, step: int, cursor: int, positions: range, is_own: bool) -> ReadRecords:
        return functools.partial(self._read_records, step, cursor, positions)

    def announce_slice(self, first_step: int, positions: range, is_own: bool) -> None:
        """It prefetches nothing."""

    def notify_idle_network(self) -> None:
        """It prefetches nothing."""

    def _read_records(self, step: int, cursor: int, positions: range, indices: Int64Array) -> Batch:
        if self._engine.source is not None:
            try:
                return self._engine.open_slice(step, cursor, positions, False)(indices)
            except InputError:
                self._engine = self._engine._replace(source=None)
        groups = np.split(indices, range(_RECORDS_PER_REQUEST, len(indices), _RECORDS_PER_REQUEST))
        fields = step, cursor, positions.start, positions.stop
        try:
            with self._engine.resources.watchdog.declare_wait("pages"), self._connection_lock:
                parts = [self._request_records(RecordRequest(*fields, g.tobytes())) for g in groups]
        except OSError as error:
            self._cancellation.raise_if_cancelled()
            raise ChunksUnavailableError(f"cannot fetch the records to check: {error}") from error
        return Batch._make(map(np.concatenate, zip(*parts, strict=True)))

    def _request_records(self, request: RecordRequest) -> Batch:
        resources, data = self._engine.resources, self._engine.job.data
        if self._connection is None:
            self._connection = open_request_connection(
                *self._peer_address, resources.tls, resources.failure_timeout_s
            )
            # The peer may wait for the object store. The generation's end ends this wait.
            self._connection.socket.settimeout(None)
            self._cancellation.add_callback(self._connection.close)
        send_request(self._connection, request)
        row_count, categorical_count = (
            len(request.indices) // 8,
            len(data.categorical_cardinalities),
        )
        batch = allocate_batch(row_count, data.numeric_column_count, categorical_count)
        if data.targets:
            batch = batch._replace(labels=np.empty((row_count, len(data.targets)), np.uint16))
        for array in batch:
            sent_hash = bytes(self._connection.receive_frame(HASH_SIZE))
            content = self._connection.receive_frame(array.nbytes)
            if len(content) != array.nbytes or hash_chunk_state(content) != sent_hash:
                raise ConnectionError("the records do not match their size and hash")
            array[:] = np.frombuffer(content, array.dtype).reshape(array.shape)
        return batch


def serve_records(
    connection: Connection, request: PeerRequest, engine: Engine, cancellation: Cancellation
) -> NoReturn:
    """Answer request and those that follow, until the generation ends. Ends with OSError."""
    connection.socket.settimeout(None)
    cancellation.add_callback(connection.close)
    job = engine.job
    while isinstance(request, RecordRequest):
        indices = np.frombuffer(request.indices, "<i8", len(request.indices) // 8).copy()
        positions = range(request.start, request.stop)
        is_slice = 0 < len(indices) <= len(positions) and positions.stop <= job.global_batch_size
        if not (is_slice and 0 <= indices.min() <= indices.max() < job.data.record_count):
            break
        try:
            batch = engine.open_slice(request.step, request.cursor, positions, False)(indices)
        except (ExactringError, CancelledError, CorruptionError) as error:
            raise ConnectionError(str(error)) from error  # its own read reports the cause
        send_chunks(connection, (array.tobytes() for array in batch))
        request = receive_request(connection)
    raise ConnectionError("malformed request for records")
