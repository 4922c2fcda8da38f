"""Whether a worker reaches the object store, and if not, whether the fault is its own."""

import math
import tempfile
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from exactring.cluster.network.chunk_transfer import DatasetRequest
from exactring.cluster.worker.pages.page_requests import Address, PageClient
from exactring.datasets.remote_dataset import RemoteDataset, read_records_version
from exactring.datasets.shard_cache import (
    METADATA_NAMES,
    ShardCache,
    cache_metadata,
    read_cached_metadata,
)
from exactring.errors import ExactringError, InputError
from exactring.object_store import StoreUnavailableError, is_present
from exactring.object_store.client import PROBE_LIMITS, READ_LIMITS, open_client

_PROBE_INTERVAL_S = 0.5  # for which the result of a probe is reused
_COMPARISON_COUNT = 3  # so that throttling, or the end of an outage, blames nobody
MAX_WITNESS_COUNT = 3


class StoreAccess:
    """Opens the cache in directory of the dataset at location. Thread-safe."""

    def __init__(
        self, directory: Path, location: Path, dataset_hash: str, max_bytes: int | None
    ) -> None:
        self._directory, self._location = directory, location
        self._dataset_hash, self._max_bytes = dataset_hash, max_bytes
        self.cache: ShardCache | None = None
        self._open_lock, self._probe_lock = threading.Lock(), threading.Lock()
        self._probe_error: ExactringError | None = None
        self._probe_due_at_s = 0.0
        # Of all generations, so that caches that are too small delay only the first one.
        self.lowest_uncached_share, self.progressed_at_s = math.inf, 0.0

    def end_cold_start(self) -> None:
        """From now on, no fetch waits for the downloads of uncached shards."""
        self.lowest_uncached_share, self.progressed_at_s = 0.0, -math.inf

    def create_clients(self) -> None:
        """This holds the GIL for 0.3 s or more. A read reports any error."""
        for limits in PROBE_LIMITS, READ_LIMITS:
            with suppress(ExactringError), open_client(str(self._location), limits):
                pass

    def check_store(self) -> None:
        """Raise StoreUnavailableError, or InputError for a missing or cut dataset.

        It takes a second or two, where a read tries for half a minute.
        """
        with self._probe_lock:
            if time.monotonic() >= self._probe_due_at_s:
                try:
                    if self.cache:
                        self.cache.dataset.check_records(PROBE_LIMITS)
                    else:
                        read_records_version(self._location, PROBE_LIMITS)
                    self._probe_error = None
                except ExactringError as error:
                    self._probe_error = error
                self._probe_due_at_s = time.monotonic() + _PROBE_INTERVAL_S
            if self._probe_error:
                raise type(self._probe_error)(str(self._probe_error))

    def find_own_problem(self, client: PageClient, witnesses: Sequence[Address]) -> str | None:
        """Return why this worker cannot read the store, if one of the peers in witnesses can."""

        def reaches_store(address: Address) -> bool:
            try:
                client.request_subject(address, DatasetRequest("store"))
            except OSError:
                return False
            return True

        for index in range(_COMPARISON_COUNT):
            try:
                self.check_store()
                return None
            except ExactringError as error:
                problem = f"it cannot read the object store, although other machines can: {error}"
            if index < _COMPARISON_COUNT - 1:
                with ThreadPoolExecutor(MAX_WITNESS_COUNT, "witness") as executor:
                    if not any(executor.map(reaches_store, witnesses[:MAX_WITNESS_COUNT])):
                        return None
                time.sleep(_PROBE_INTERVAL_S)
        return problem

    def open_stored_cache(self) -> ShardCache | None:
        """Return the cache if it is open, or can be opened from this machine's disk alone."""
        if self.cache is None:
            reader = read_cached_metadata(self._directory, self._dataset_hash)
            with self._open_lock:
                if reader and self.cache is None:
                    dataset = RemoteDataset(self._location, reader)
                    self.cache = ShardCache(self._directory, dataset, self._max_bytes)
        return self.cache

    def reload_page_hashes(self) -> None:
        """Replace the open cache's reader with one from this machine's disk, if that is intact."""
        if self.cache and (reader := read_cached_metadata(self._directory, self._dataset_hash)):
            self.cache.reader = self.cache.dataset.reader = reader

    def open_cache(self, client: PageClient, peers: Sequence[Address]) -> ShardCache:
        """Take the dataset's manifest and index from this disk, the store, or else one of peers."""
        return self.open_stored_cache() or self._fetch_metadata(client, peers)

    def restore_metadata(self, client: PageClient, peers: Sequence[Address]) -> None:
        """Fetch the manifest and index again if the open cache's directory has been deleted."""
        if self.cache and self.cache.is_deleted() and is_present(self._directory.parent):
            with suppress(ExactringError):  # the download of a shard reports it
                self._fetch_metadata(client, peers)

    def _fetch_metadata(self, client: PageClient, peers: Sequence[Address]) -> ShardCache:
        try:
            self.check_store()
            return self._open_from(self._location)
        except StoreUnavailableError:
            for address in peers:
                with tempfile.TemporaryDirectory(prefix="exactring-") as name:
                    try:
                        for subject, file_name in METADATA_NAMES.items():
                            content = client.request_subject(address, DatasetRequest(subject))
                            (Path(name) / file_name).write_bytes(content)
                        return self._open_from(Path(name))
                    except (OSError, InputError):
                        continue
            raise

    def _open_from(self, source: Path) -> ShardCache:
        reader = cache_metadata(self._directory, source, self._dataset_hash)
        with self._open_lock:
            dataset = RemoteDataset(self._location, reader)
            self.cache = self.cache or ShardCache(self._directory, dataset, self._max_bytes)
            return self.cache
