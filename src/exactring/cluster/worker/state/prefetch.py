"""Copying embedding chunks from their holders while training goes on changing them.

The first round copies whole chunks, and each later round the rows that changed meanwhile. These
rounds read the holder's memory without stopping it, so only the last one, at the start of the next
generation, yields a consistent state. It is as small as the changes of a few steps.
"""

import contextlib
import math
import threading
import time
from collections.abc import Callable, Collection, Iterator
from concurrent.futures import ThreadPoolExecutor

from exactring.cluster.network.chunk_transfer import DeltaRequest, receive_request, send_request
from exactring.cluster.protocol import Fetch
from exactring.cluster.worker.cancellation import Cancellation
from exactring.cluster.worker.resources import Resources
from exactring.cluster.worker.state.retained_state import RetainedTrainingState
from exactring.job.arrays import Bytes
from exactring.job.layout import STATE_BYTES_PER_VALUE, Layout
from exactring.step.codec.block_deltas import DeltaDecoder, DeltaEncoder, compute_delta_limit
from exactring.storage.checkpoints.chunk_file import MAX_CHUNK_BYTES
from exactring.system import failpoints
from exactring.transport.connection import Connection
from exactring.transport.endpoint import open_request_connection

MAX_PARALLEL_FETCHES = 4
_CONVERGED_BYTE_COUNT = 4 << 20  # a round this small is not worth another one
_MIN_ROUND_PAUSE_S = 0.1
# In durations of a round. The pauses double up to the second, since a held join waits for long.
_FIRST_PAUSE_FACTOR, _MAX_PAUSE_FACTOR = 0.5, 4.0
_IDLE_TIMEOUT_FACTOR = 60  # failure timeouts after which a holder forgets a silent receiver


def serve_deltas(
    connection: Connection,
    request: DeltaRequest,
    retained_state: RetainedTrainingState,
    timeout_s: float,
) -> None:
    """Answer request and those that follow it. An empty frame stands for a missing chunk."""
    encoders: dict[int, DeltaEncoder] = {}
    connection.socket.settimeout(_IDLE_TIMEOUT_FACTOR * timeout_s)
    while True:
        chunks = request.chunk_indices
        states = retained_state.export_chunks(request.generation, chunks, timeout_s)
        for chunk, state in zip(chunks, states, strict=True):
            encoder = encoders.setdefault(chunk, DeltaEncoder())
            connection.send_frame(b"" if state is None else encoder.encode_delta(state))
        if not isinstance(next_request := receive_request(connection), DeltaRequest):
            raise ConnectionError(f"a {type(next_request).__name__} follows a DeltaRequest")
        request = next_request


class ChunkStream:
    """The copies of one holder's chunks, and the connection that keeps them up to date."""

    def __init__(self, layout: Layout, fetch: Fetch) -> None:
        assert fetch.address is not None
        self.address = fetch.address
        self._decoders = {
            chunk: DeltaDecoder(STATE_BYTES_PER_VALUE * int(layout.chunk_value_counts[chunk]))
            for chunk in fetch.chunk_indices
        }
        self._connection: Connection | None = None
        self._round_lock = threading.Lock()
        self.has_copies = False  # the first round is complete, and the connection has not failed

    def refresh_chunks(
        self, resources: Resources, cancellation: Cancellation, timeout_s: float
    ) -> int:
        """Run one round, and return its byte count. After a failure, rounds do nothing."""
        with self._round_lock:
            if not self._decoders or cancellation.is_cancelled:
                return 0
            try:
                if self._connection is None:
                    connection = open_request_connection(*self.address, resources.tls, timeout_s)
                    self._connection = connection
                    cancellation.add_callback(connection.close)
                byte_count = sum(size for _, size in self._run_round(None, list(self._decoders)))
            except (OSError, ValueError):
                self._decoders, self.has_copies = {}, False
                return 0
            self.has_copies = True
            return byte_count

    def take_chunks(self, generation: int, chunks: Collection[int]) -> Iterator[tuple[int, Bytes]]:
        """Yield those of chunks that it can bring to the state at which generation starts."""
        if not (selected := [chunk for chunk in self._decoders if chunk in chunks]):
            return
        with self._round_lock, contextlib.suppress(OSError, ValueError):
            for chunk, size in self._run_round(generation, selected) if self.has_copies else ():
                decoder = self._decoders.pop(chunk)
                if size and decoder.is_intact():
                    yield chunk, decoder.content

    def _run_round(self, generation: int | None, chunks: list[int]) -> Iterator[tuple[int, int]]:
        """Yield each chunk, once its delta is applied, with the delta's size."""
        assert self._connection is not None
        send_request(self._connection, DeltaRequest(generation, chunks))
        for chunk in chunks:
            failpoints.hit("prefetch.receive" if generation is None else "prefetch.last_round")
            delta = self._connection.receive_frame(compute_delta_limit(MAX_CHUNK_BYTES))
            if delta:
                self._decoders[chunk].apply_delta(delta)
            yield chunk, len(delta)


class Prefetch:
    """A stream that fails is dropped: the next generation then fetches its chunks whole."""

    def __init__(self, resources: Resources, timeout_s: float) -> None:
        """timeout_s limits each wait for a holder."""
        self._resources, self._timeout_s = resources, timeout_s
        self._streams: list[ChunkStream] = []
        self._is_stopped = threading.Event()
        self.cancellation = Cancellation()
        self.cancellation.add_callback(self.stop_rounds)

    def run_rounds(
        self, layout: Layout, fetches: list[Fetch], report_convergence: Callable[[], None]
    ) -> None:
        """Copy fetches until stop_rounds. Call report_convergence once rounds stop shrinking."""
        self._streams = streams = [ChunkStream(layout, fetch) for fetch in fetches]
        previous_byte_count, has_converged, pause_factor = math.inf, False, _FIRST_PAUSE_FACTOR
        with ThreadPoolExecutor(MAX_PARALLEL_FETCHES, "prefetch") as executor:
            while not self._is_stopped.is_set():
                started_at_s = time.monotonic()
                byte_count = sum(executor.map(self._refresh_stream, streams))
                is_shrinking = _CONVERGED_BYTE_COUNT < byte_count < previous_byte_count / 2
                if not (has_converged or is_shrinking):
                    has_converged = True
                    report_convergence()
                if not byte_count:
                    return
                if has_converged:
                    duration_s = time.monotonic() - started_at_s
                    self._is_stopped.wait(max(_MIN_ROUND_PAUSE_S, pause_factor * duration_s))
                    pause_factor = min(2 * pause_factor, _MAX_PAUSE_FACTOR)
                previous_byte_count = byte_count

    def stop_rounds(self) -> None:
        """Start no further round, but keep the copies."""
        self._is_stopped.set()

    def list_streams(self) -> list[ChunkStream]:
        """Return the streams that have copies."""
        return [stream for stream in self._streams if stream.has_copies]

    def close(self) -> None:
        """Close the connections and free the copies, from any thread."""
        self.cancellation.cancel()
        self._streams = []

    def _refresh_stream(self, stream: ChunkStream) -> int:
        if self._is_stopped.is_set():
            return 0
        return stream.refresh_chunks(self._resources, self.cancellation, self._timeout_s)
