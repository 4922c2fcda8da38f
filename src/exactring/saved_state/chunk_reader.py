"""Reading a published checkpoint from a run's local directories or from its workers."""

import logging
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from exactring.checkpoint.manifest import split_hashes
from exactring.checkpoint.store import CheckpointStore
from exactring.cluster.backup.shards import ShardStore
from exactring.cluster.client import CoordinatorClient, UnavailableError
from exactring.cluster.disk.history import HistoryStore
from exactring.cluster.network.chunk_transfer import fetch_disk_chunks
from exactring.cluster.network.credentials import load_tls_contexts
from exactring.cluster.run_reader import BackupReader, DirectoryReader, RunReader, find_client
from exactring.cluster.status import ChunkHolder
from exactring.errors import ExactringError, InputError
from exactring.saved_state.best_checkpoint import BEST_DIRECTORY

WINDOW_CHUNK_COUNT = 64  # at most 32 MiB of chunk states are in memory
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

    def read_states(self) -> Iterator[bytes]:
        """Yield every chunk's verified state in chunk order."""
        for start in range(0, len(self._keys), WINDOW_CHUNK_COUNT):
            window = self._keys[start : start + WINDOW_CHUNK_COUNT]
            states = self._read_window(window)
            if len(states) < len(window) and self._wait_for_recovery():
                states = self._read_window(window)
            for key in window:
                if key not in states:
                    raise ChunkUnavailableError(
                        f"no intact copy of chunk {key[0]} of step {self._step} is reachable; "
                        "the run's coordinator and the workers that hold it must be running"
                    )
                yield states.pop(key)

    def _read_window(self, keys: list[ChunkKey]) -> dict[ChunkKey, bytes]:
        states = self._read_local(keys)
        missing = [key for key in keys if key not in states]
        return states | self._fetch_remote(missing) if missing else states

    def _wait_for_recovery(self) -> bool:
        """Wait while the run recovers, since it recomputes lost chunks; return whether it did."""
        client, deadline_s = find_client(self._reader), time.monotonic() + RECOVERY_TIMEOUT_S
        has_waited = False
        while client and (status := client.read_status()).state == "recovering":
            if time.monotonic() > deadline_s:
                raise UnavailableError(
                    f"step {self._step} cannot be read while the run recovers: {status.reason}"
                )
            if not has_waited:
                _logger.warning(f"waiting for the run to recover: {status.reason}")
            has_waited, self._remote = True, None
            time.sleep(RECOVERY_POLL_INTERVAL_S)
        return has_waited

    def _read_local(self, keys: list[ChunkKey]) -> dict[ChunkKey, bytes]:
        states: dict[ChunkKey, bytes] = {}
        for store in self._stores:
            if missing := [key for key in keys if key not in states]:
                copies = store.read_chunks(self._step, missing)
                states |= {key: state for key, state in zip(missing, copies, strict=True) if state}
        return states

    def _fetch_remote(self, keys: list[ChunkKey]) -> dict[ChunkKey, bytes]:
        if self._remote is None and (client := find_client(self._reader)):
            self._remote = _RemoteHolders(client, self._step)
        return self._remote.fetch_states(keys) if self._remote else {}


class _RemoteHolders:
    def __init__(self, client: CoordinatorClient, step: int) -> None:
        self._step = step
        self._tls = load_tls_contexts(client.credentials)
        try:
            self._holders: list[ChunkHolder] = client.read_checkpoint_holders(step).machines
        except InputError as error:  # the checkpoint is no longer retained
            raise ChunkUnavailableError(str(error)) from error
        self._holders_by_chunk: dict[int, list[int]] = {}
        for holder_index, holder in enumerate(self._holders):
            for chunk_index in holder.chunk_indices:
                self._holders_by_chunk.setdefault(chunk_index, []).append(holder_index)
        self._failed_holders: set[int] = set()

    def fetch_states(self, keys: list[ChunkKey]) -> dict[ChunkKey, bytes]:
        states: dict[ChunkKey, bytes] = {}
        with ThreadPoolExecutor(FETCH_THREAD_COUNT) as executor:
            while requests := self._assign_holders([key for key in keys if key not in states]):
                for fetched in executor.map(self._fetch_from, requests, requests.values()):
                    states |= fetched
        return states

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
        with suppress(OSError):
            address = holder.host, holder.port
            copies = fetch_disk_chunks(address, self._tls, self._step, keys, FETCH_TIMEOUT_S)
            for key, state in zip(keys, copies, strict=True):
                if state is not None:
                    states[key] = state
        if len(states) < len(keys):
            self._failed_holders.add(holder_index)
        return states
