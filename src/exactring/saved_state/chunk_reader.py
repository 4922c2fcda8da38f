"""Reading a published checkpoint from a run's local directories or from its workers."""

import errno
import logging
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import closing

from exactring.cluster.client import CoordinatorClient, UnavailableError
from exactring.cluster.network.chunk_transfer import DiskRequest, request_chunks
from exactring.cluster.network.credentials import load_tls_contexts
from exactring.cluster.run_reader import BackupReader, DirectoryReader, RunReader, find_client
from exactring.cluster.status import CheckpointHolders
from exactring.compat.directories.best_checkpoint import BEST_DIRECTORY
from exactring.engines.parallel import OrderedPool
from exactring.errors import ExactringError, InputError
from exactring.storage.backups.shards import ShardStore
from exactring.storage.checkpoints.manifest import split_hashes
from exactring.storage.checkpoints.store import CheckpointStore
from exactring.storage.directories.history import HistoryStore
from exactring.system.background import ThreadExecutor
from exactring.transport.connection import Connection
from exactring.transport.endpoint import TlsContexts, open_request_connection

WINDOW_CHUNK_COUNT = 64  # at most 32 MiB of chunk states
WINDOW_COUNT = 4  # read at once, so that a slow holder leaves the network busy
FETCH_THREAD_COUNT = 8
FETCH_TIMEOUT_S = 10.0
RECOVERY_TIMEOUT_S = 90.0  # with spare copies, at most a minute is recomputed
RECOVERY_POLL_INTERVAL_S = 0.2

_logger = logging.getLogger(__name__)

ChunkKey = tuple[int, bytes]  # chunk index and state hash


class ChunkUnavailableError(ExactringError):
    """No readable copy of a chunk matches the checkpoint's manifest."""


class ChunkReader:
    """Reads one checkpoint. A missing or damaged copy is replaced by that of another holder."""

    def __init__(self, reader: RunReader, step: int, manifest: bytes) -> None:
        self._reader, self._step = reader, step
        self._keys = list(enumerate(split_hashes(manifest)))
        self._stores: list[CheckpointStore | ShardStore] = []
        if isinstance(reader, BackupReader):
            self._stores = [reader.store.checkpoints]
        elif isinstance(reader, DirectoryReader):
            stores = map(HistoryStore, reader.list_store_directories())
            paths = *(s.checkpoints.directory for s in stores), reader.directory / BEST_DIRECTORY
            self._stores = [CheckpointStore(path, is_read_only=True) for path in paths]
        self._remote: _RemoteHolders | None = None
        self._remote_lock, self._connections = threading.Lock(), _ConnectionPool()
        self._has_waited = False

    def read_states(self) -> Iterator[bytes]:
        """Yield every chunk's verified state in chunk order."""
        with closing(self._connections), OrderedPool(WINDOW_COUNT) as pool:
            yield from self._read_windows(pool)

    def _read_windows(self, pool: OrderedPool) -> Iterator[bytes]:
        starts = range(0, len(self._keys), WINDOW_CHUNK_COUNT)
        windows = [self._keys[start : start + WINDOW_CHUNK_COUNT] for start in starts]
        for window, states in zip(windows, pool.map_items(self._read_window, windows), strict=True):
            if self._has_waited and (missing := [key for key in window if key not in states]):
                self._remote = None  # this window may have been read before the recovery ended
                states |= self._read_window(missing)
            deadline_s = time.monotonic() + RECOVERY_TIMEOUT_S
            while missing := [key for key in window if key not in states]:
                if not self._wait_for_recovery(missing, deadline_s):
                    break
                states |= self._read_window(missing)
            for key in window:
                if key not in states:
                    raise ChunkUnavailableError(
                        f"no intact copy of chunk {key[0]} of step {self._step} is reachable; "
                        "the run's coordinator and the workers that hold it must be running"
                    ) from self._find_read_error()
                yield states.pop(key)

    def _find_read_error(self) -> OSError | None:
        """A copy that could not be read may be intact."""
        stores = (store for store in self._stores if isinstance(store, CheckpointStore))
        has_failed = any(store.failed_read_count for store in stores)
        return OSError(errno.EIO, "a read of a chunk file failed") if has_failed else None

    def _read_window(self, keys: list[ChunkKey]) -> dict[ChunkKey, bytes]:
        states = self._read_local(keys)
        missing = [key for key in keys if key not in states]
        return states | self._fetch_remote(missing) if missing else states

    def _wait_for_recovery(self, missing: list[ChunkKey], deadline_s: float) -> bool:
        """Wait if the run recomputes missing, or is about to; return whether to read them again."""
        if (client := find_client(self._reader)) is None:
            return False
        # Asked before the status, so that a recomputation which starts in between is seen.
        should_retry = self._remote is not None and self._remote.expects_recomputation(missing)
        if should_retry:
            self._sleep_for_recovery(f"chunk {missing[0][0]} is lost", deadline_s)
        while (status := client.read_status()).state == "recovering":
            should_retry = True
            self._sleep_for_recovery(str(status.reason), deadline_s)
        self._remote = None
        return should_retry

    def _sleep_for_recovery(self, reason: str, deadline_s: float) -> None:
        if time.monotonic() > deadline_s:
            raise UnavailableError(
                f"step {self._step} cannot be read while the run recovers: {reason}"
            )
        if not self._has_waited:
            _logger.warning(f"waiting for the run to recover: {reason}")
        self._has_waited = True
        time.sleep(RECOVERY_POLL_INTERVAL_S)

    def _read_local(self, keys: list[ChunkKey]) -> dict[ChunkKey, bytes]:
        states: dict[ChunkKey, bytes] = {}
        for store in self._stores:
            if missing := [key for key in keys if key not in states]:
                copies = store.read_chunks(self._step, missing)
                states |= {key: state for key, state in zip(missing, copies, strict=True) if state}
        return states

    def _fetch_remote(self, keys: list[ChunkKey]) -> dict[ChunkKey, bytes]:
        with self._remote_lock:
            if (remote := self._remote) is None and (client := find_client(self._reader)):
                self._remote = remote = _RemoteHolders(client, self._step, self._connections)
        return remote.fetch_states(keys) if remote else {}


class _ConnectionPool:
    """Reuses connections: of many holders, each has only a chunk or two of a window."""

    def __init__(self) -> None:
        self._idle: dict[tuple[str, int], list[Connection]] = defaultdict(list)

    def close(self) -> None:
        for connections in self._idle.values():
            while connections:
                connections.pop().close()

    def fetch_chunks(
        self, address: tuple[str, int], tls: TlsContexts | None, request: DiskRequest
    ) -> list[bytes | None]:
        """Return the verified state, or None, of each chunk. Raises OSError. Thread-safe."""

        def fetch_from(connection: Connection) -> list[bytes | None]:
            try:
                states = list(request_chunks(connection, request))
            except BaseException:
                connection.close()
                raise
            self._idle[address].append(connection)
            return states

        try:
            return fetch_from(self._idle[address].pop())
        except TimeoutError:
            raise
        except (IndexError, OSError):  # none is idle, or the holder has closed it
            return fetch_from(open_request_connection(*address, tls, FETCH_TIMEOUT_S))


class _RemoteHolders:
    """Thread-safe for distinct chunks."""

    def __init__(self, client: CoordinatorClient, step: int, connections: _ConnectionPool) -> None:
        self._client, self._step, self._connections = client, step, connections
        self._tls = load_tls_contexts(client.credentials)
        self._holders = self._read_listing().machines
        self._holders_by_chunk: dict[int, list[int]] = {}
        for holder_index, holder in enumerate(self._holders):
            for chunk_index in holder.chunk_indices:
                self._holders_by_chunk.setdefault(chunk_index, []).append(holder_index)
        self._failed_holders: set[int] = set()
        self._unreachable_machines: set[str] = set()

    def expects_recomputation(self, keys: list[ChunkKey]) -> bool:
        """Return whether keys are lost for the run too, and it can recompute or regain them.

        It does not recompute a chunk whose holder only this process cannot reach.
        """
        listing, indices = self._read_listing(), {index for index, _ in keys}
        return (listing.is_recomputable or listing.awaits_machines) and all(
            indices.isdisjoint(holder.chunk_indices)
            for holder in listing.machines
            if holder.machine in self._unreachable_machines
        )

    def fetch_states(self, keys: list[ChunkKey]) -> dict[ChunkKey, bytes]:
        states: dict[ChunkKey, bytes] = {}
        with ThreadExecutor(FETCH_THREAD_COUNT) as executor:
            while requests := self._assign_holders([key for key in keys if key not in states]):
                for fetched in executor.map(self._fetch_from, requests, requests.values()):
                    states |= fetched
        return states

    def _read_listing(self) -> CheckpointHolders:
        try:
            return self._client.read_checkpoint_holders(self._step)
        except InputError as error:  # the checkpoint is no longer retained
            raise ChunkUnavailableError(str(error)) from error

    def _assign_holders(self, keys: list[ChunkKey]) -> dict[int, list[ChunkKey]]:
        """Give each chunk to its least loaded untried holder, preferring those with no failure."""
        requests: dict[int, list[ChunkKey]] = {}
        for key in keys:
            if candidates := self._holders_by_chunk.get(key[0]):
                holder_index = min(
                    candidates, key=lambda i: (i in self._failed_holders, len(requests.get(i, ())))
                )
                candidates.remove(holder_index)
                requests.setdefault(holder_index, []).append(key)
        return requests

    def _fetch_from(self, holder_index: int, keys: list[ChunkKey]) -> dict[ChunkKey, bytes]:
        holder, states = self._holders[holder_index], {}
        try:
            address = holder.host, holder.port
            copies = self._connections.fetch_chunks(
                address, self._tls, DiskRequest(self._step, keys)
            )
            for key, state in zip(keys, copies, strict=True):
                if state is not None:
                    states[key] = state
        except OSError:
            self._unreachable_machines.add(holder.machine)
        if len(states) < len(keys):
            self._failed_holders.add(holder_index)
        return states
