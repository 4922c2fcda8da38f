"""Loading chunks from peers, disks and bundles, for a generation or for a repair."""

import contextlib
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace

from exactring.cluster.network.chunk_transfer import (
    DiskRequest,
    MemoryRequest,
    fetch_disk_chunks,
    request_chunks,
)
from exactring.cluster.protocol import CopyChunks, Fetch, Plan, Start
from exactring.cluster.worker.cancellation import Cancellation, CancelledError
from exactring.cluster.worker.resources import Resources
from exactring.cluster.worker.state.prefetch import MAX_PARALLEL_FETCHES, ChunkStream, Prefetch
from exactring.errors import ExactringError, InputError
from exactring.job.layout import Layout
from exactring.numerics.held_state import HeldState
from exactring.object_store import parse_path
from exactring.storage.backups.shards import open_checkpoints
from exactring.storage.checkpoints.chunk_file import ChunkState
from exactring.storage.checkpoints.manifest import split_hashes
from exactring.storage.checkpoints.model_file import group_by_band
from exactring.storage.checkpoints.parent_model import ParentModel
from exactring.system import failpoints
from exactring.transport.endpoint import open_request_connection
from exactring.transport.errors import LinkError, is_resource_error


class ChunksUnavailableError(Exception):
    """A source has no intact copy. It has marked the damage, so the next plan avoids it."""


class OriginUnavailableError(ExactringError):
    """A read of a bundle's or backup's chunk failed."""


class OriginDamagedError(OriginUnavailableError):
    """A bundle's or backup's chunk is missing or altered, as this machine sees it."""

    exit_code = InputError.exit_code


class ChunkLoader:
    def __init__(
        self, resources: Resources, start: Start, plan: Plan, cancellation: Cancellation
    ) -> None:
        self._resources, self._start, self._plan = resources, start, plan
        self._cancellation = cancellation

    def load_prefetched_chunks(
        self, held_state: HeldState, loaded_chunks: set[int], prefetch: Prefetch
    ) -> None:
        """Load the chunks of prefetch, which need only their latest changes."""
        # A quarantined holder keeps its connections, but never reaches this generation.
        fetches, addresses = self._start.fetches, {(m.host, m.port) for m in self._plan.members}
        streams = [stream for stream in prefetch.list_streams() if stream.address in addresses]
        in_memory = {
            c for fetch in fetches if fetch.source == "memory" for c in fetch.chunk_indices
        }

        def finish_stream(stream: ChunkStream) -> None:
            for chunk, state in stream.take_chunks(self._start.generation, in_memory):
                held_state.load_chunk(chunk, state)
                loaded_chunks.add(chunk)
                self._resources.watchdog.count_progress()

        with ThreadPoolExecutor(MAX_PARALLEL_FETCHES, "fetch") as executor:
            list(executor.map(finish_stream, streams))

    def load_chunks(self, layout: Layout, held_state: HeldState, loaded_chunks: set[int]) -> None:
        """Fetch the other chunks, adding each to loaded_chunks as it arrives."""

        def run_fetch(fetch: Fetch) -> None:
            if fetch.source == "memory":
                missing = [chunk for chunk in fetch.chunk_indices if chunk not in loaded_chunks]
                if not missing:
                    return
                fetch = replace(fetch, chunk_indices=missing)
            if fetch.source == "initial":
                self._initialize_chunks(layout, held_state, fetch.chunk_indices)
                loaded_chunks.update(fetch.chunk_indices)
                return
            for chunk, state in zip(fetch.chunk_indices, self._read_states(fetch), strict=True):
                failpoints.hit("recovery.fetch")
                self._cancellation.raise_if_cancelled()
                self._resources.watchdog.count_progress()
                if state is not None:
                    held_state.load_chunk(chunk, state)
                    loaded_chunks.add(chunk)
                elif fetch.source == "origin":
                    raise OriginDamagedError(f"{fetch.origin_path} has no intact chunk {chunk}")
            if not loaded_chunks.issuperset(fetch.chunk_indices):
                raise ChunksUnavailableError("a source has no intact copy of some chunks")

        with ThreadPoolExecutor(MAX_PARALLEL_FETCHES, "fetch") as executor:
            futures = [executor.submit(run_fetch, fetch) for fetch in self._start.fetches]
        for future in futures:
            future.result()

    def _initialize_chunks(self, layout: Layout, held_state: HeldState, chunks: list[int]) -> None:
        plan = self._plan
        if plan.job.model.warm_start_hash and plan.warm_start_path is None:
            raise InputError("step 0 needs the bundle that model.warm_start names")
        bands, model_file = [[chunk] for chunk in chunks], None
        if plan.job.model.warm_start_hash and plan.warm_start_path:
            model_file = ParentModel(
                parse_path(plan.warm_start_path), plan.job, layout, plan.row_maps
            )
            bands = group_by_band(layout, chunks)

        def initialize_band(index: int) -> None:
            masters = model_file.read_chunks(bands[index]) if model_file else [None]
            for chunk, master in zip(bands[index], masters, strict=True):
                held_state.initialize_chunk(chunk, master)
                self._resources.watchdog.count_progress()

        self._resources.pool.run_tasks(initialize_band, len(bands))

    def _read_states(self, fetch: Fetch) -> Iterator[bytes | None]:
        resources, plan = self._resources, self._plan
        if fetch.address is not None:
            return self._request_states(fetch, fetch.address)
        if fetch.source == "origin":
            return resources.watchdog.watch_items(_read_origin(plan.step, fetch))
        states = resources.history.checkpoints.read_chunks(plan.step, _pair_hashes(fetch))
        return resources.watchdog.watch_items(states)

    def _request_states(self, fetch: Fetch, address: tuple[str, int]) -> Iterator[bytes | None]:
        plan = self._plan
        request: MemoryRequest | DiskRequest = DiskRequest(plan.step, _pair_hashes(fetch))
        if fetch.source == "memory":
            request = MemoryRequest(self._start.generation, fetch.chunk_indices)
        connection = None
        try:
            self._cancellation.raise_if_cancelled()
            connection = open_request_connection(
                *address, self._resources.tls, plan.failure_timeout_s
            )
            self._cancellation.add_callback(connection.close)
            yield from request_chunks(connection, request)
        except OSError as error:
            if is_resource_error(error):
                raise
            rank = [(member.host, member.port) for member in plan.members].index(address)
            is_silent = connection is None or isinstance(error, TimeoutError)
            raise LinkError(rank, str(error), is_silent) from error
        finally:
            if connection:
                connection.close()


class CopyControl:
    """What the leader says about one CopyChunks while it runs."""

    def __init__(self) -> None:
        self.pacing_ended, self.is_cancelled = threading.Event(), False

    def end_pacing(self, is_cancelled: bool = False) -> None:
        self.is_cancelled |= is_cancelled
        self.pacing_ended.set()


def copy_chunks(resources: Resources, request: CopyChunks, control: CopyControl) -> None:
    """Copy what can be copied. The coordinator sees what is still missing, and asks again."""
    chunk_count = sum(len(fetch.chunk_indices) for _, fetch in request.fetches)
    interval_s, due_at_s = request.duration_s / max(1, chunk_count), time.monotonic()

    def pace_copies(copies: Iterator[ChunkState]) -> Iterator[ChunkState]:
        nonlocal due_at_s
        for copy in copies:
            control.pacing_ended.wait(due_at_s - time.monotonic())
            if control.is_cancelled:
                raise CancelledError
            due_at_s += interval_s
            yield copy

    with contextlib.suppress(CancelledError):
        for step, fetch in request.fetches:
            with contextlib.suppress(OSError, ExactringError):
                copies = pace_copies(_fetch_copies(resources, step, fetch))
                resources.history.checkpoints.write_chunks(step, copies)


def _fetch_copies(resources: Resources, step: int, fetch: Fetch) -> Iterator[ChunkState]:
    expected = _pair_hashes(fetch)
    if fetch.address is None:
        states = _read_origin(step, fetch)
    else:
        states = fetch_disk_chunks(
            fetch.address, resources.tls, step, expected, resources.failure_timeout_s
        )
    for (chunk, state_hash), state in zip(expected, states, strict=True):
        if state is not None:
            yield ChunkState(chunk, state_hash, state)


def _read_origin(step: int, fetch: Fetch) -> Iterator[bytes | None]:
    try:
        store = open_checkpoints(parse_path(fetch.origin_path))
        yield from store.read_chunks(step, _pair_hashes(fetch))
    except (OSError, ExactringError) as error:
        raise OriginUnavailableError(f"cannot read {fetch.origin_path}: {error}") from error


def _pair_hashes(fetch: Fetch) -> list[tuple[int, bytes]]:
    return list(zip(fetch.chunk_indices, split_hashes(fetch.state_hashes), strict=False))
