"""Fetching the pages of a worker's coming slices, so that no step waits for another machine's disk.

The samples of all steps are known in advance, but a worker's positions in the batch follow its
measured speed. So a window holds the pages of many steps at the current positions plus a margin.
If a slice leaves the margin, the windows start again from that step.
"""

import copy
import logging
import threading
import time
from concurrent.futures import Future
from pathlib import Path
from typing import NamedTuple

import numpy as np

from exactring.cluster.network.chunk_transfer import PageRequest
from exactring.cluster.worker.cancellation import CancelledError
from exactring.cluster.worker.page_exchange import (
    RETRY_INTERVAL_S,
    PageExchange,
    Peers,
    serve_pages,
)
from exactring.data.dataset import PageTable
from exactring.data.shard_cache import ShardCache
from exactring.errors import ExactringError
from exactring.job.arrays import Batch, Int64Array
from exactring.job.spec import Job
from exactring.kernels.task_queue import NO_THREAD_STATE
from exactring.numerics.sampling.schedule import Schedule
from exactring.object_store import StoreUnavailableError
from exactring.transport.connection import Connection

# A window costs one connection to each machine, so it should last many steps. Two are in memory.
MAX_WINDOW_BYTES = 48 << 20
_MAX_WINDOW_STEP_COUNT = 1024
_WINDOW_GROWTH = 4  # the first window has one step, because training waits for it
_SLICE_MARGIN_DIVISOR, _BATCH_MARGIN_DIVISOR = 4, 128

_logger = logging.getLogger(__name__)


class Window(NamedTuple):
    """The pages of the records at positions in steps. It is a RecordSource for those."""

    steps: range
    positions: range
    next_cursor: int  # the data cursor after steps
    table: PageTable
    cache: ShardCache

    def read_batch(self, indices: Int64Array, thread_state_address: int = NO_THREAD_STATE) -> Batch:
        records_path = self.cache.dataset.records_path
        return self.cache.reader.read_batch(self.table, indices, thread_state_address, records_path)

    def has_slice(self, step: int, positions: range) -> bool:
        start, stop = self.positions.start, self.positions.stop
        return step in self.steps and start <= positions.start and positions.stop <= stop


class PagePrefetcher:
    """A worker's access to the dataset of job at location, in an object store.

    cache_directory and max_cache_bytes are those of its machine's ShardCache.
    """

    def __init__(
        self,
        job: Job,
        schedule: Schedule,
        location: Path,
        cache_directory: Path,
        max_cache_bytes: int | None,
    ) -> None:
        assert job.data.dataset_hash is not None
        self._job, self._schedule = job, copy.copy(schedule)  # it remembers the last step's phase
        self._arguments = cache_directory, location, job.data.dataset_hash, max_cache_bytes
        self._cache: ShardCache | None = None
        self._exchange: tuple[Peers, PageExchange] | None = None
        self._open_lock, self._window_lock = threading.RLock(), threading.Lock()
        self._peers: Peers | None = None
        self._window: Window | None = None
        self._next_window: Future[Window] | None = None

    def begin_generation(self, peers: Peers) -> None:
        """Use peers from now on. The current window stays, since its pages are verified."""
        self._peers = peers

    def wait_for_slice(self, step: int, cursor: int, positions: range) -> Window:
        """Return a window with the records at positions of step. cursor is that of the step before.

        It waits through an outage of the store, and raises CancelledError if the generation ends.
        """
        with self._window_lock:
            window = self._window
            if window and self._next_window and step == window.steps.stop:
                try:
                    window = self._wait_for_window(self._next_window)
                except CancelledError:  # it may be of an earlier generation
                    window = None
            if not (window and window.has_slice(step, positions)):
                window = self._wait_for_window(self._start_window(step, cursor, positions, 1))
            if window is not self._window:
                self._window, self._next_window = window, None
                if window.steps.stop <= self._job.steps:
                    step_count = min(_WINDOW_GROWTH * len(window.steps), _MAX_WINDOW_STEP_COUNT)
                    self._next_window = self._start_window(
                        window.steps.stop, window.next_cursor, positions, step_count
                    )
            return window

    def fetch_slice(self, step: int, cursor: int, positions: range) -> Window:
        """Like wait_for_slice, but keep the current window and the next one."""
        with self._window_lock:
            return self._wait_for_window(self._start_window(step, cursor, positions, 1))

    def serve_request(self, connection: Connection, request: PageRequest) -> None:
        try:
            self._open_exchange()  # it sets the share that the cache keeps
            serve_pages(connection, request, self._open_cache())
        except ExactringError as error:  # the requester then asks the store, and sees the cause
            raise ConnectionError(str(error)) from error

    def _wait_for_window(self, future: Future[Window]) -> Window:
        assert self._peers is not None
        while True:
            try:
                return future.result(RETRY_INTERVAL_S / 10)
            except TimeoutError:
                self._peers.cancellation.raise_if_cancelled()

    def _start_window(
        self, step: int, cursor: int, positions: range, max_step_count: int
    ) -> Future[Window]:
        batch_size, peers = self._job.global_batch_size, self._peers
        margin = max(len(positions) // _SLICE_MARGIN_DIVISOR, batch_size // _BATCH_MARGIN_DIVISOR)
        widened = range(max(0, positions.start - margin), min(batch_size, positions.stop + margin))
        steps = range(step, min(step + max_step_count, self._job.steps + 1))
        future: Future[Window] = Future()

        def fetch_until_available() -> None:
            assert peers is not None
            while not future.done():
                try:
                    peers.cancellation.raise_if_cancelled()
                    future.set_result(self._fetch_window(steps, cursor, widened))
                except StoreUnavailableError as error:
                    _logger.warning("waiting for the object store: %s", error)
                    time.sleep(RETRY_INTERVAL_S)
                except Exception as error:
                    future.set_exception(error)

        threading.Thread(target=fetch_until_available, name="prefetch", daemon=True).start()
        return future

    def _fetch_window(self, steps: range, cursor: int, positions: range) -> Window:
        """Fetch as many of steps as fit MAX_WINDOW_BYTES, and at least one."""
        cache = self._open_cache()
        layout, page_lists, page_count = cache.reader.layout, [], 0
        for step in steps:
            samples = self._schedule.select_samples(step, cursor)
            pages = samples.get_indices(positions.start, positions.stop) >> layout.page_shift
            page_lists.append(pages[np.diff(pages, prepend=-1) != 0])
            cursor, page_count = samples.next_cursor, page_count + len(page_lists[-1])
            if page_count * layout.stored_page_bytes >= MAX_WINDOW_BYTES:
                break
        table = self._open_exchange().fetch_pages(np.unique(np.concatenate(page_lists)))
        return Window(steps[: len(page_lists)], positions, cursor, table, cache)

    def _open_cache(self) -> ShardCache:
        with self._open_lock:
            self._cache = self._cache or ShardCache(*self._arguments)
            return self._cache

    def _open_exchange(self) -> PageExchange:
        with self._open_lock:
            if (peers := self._peers) is None:
                raise ConnectionError("this worker has not been in a generation yet")
            if self._exchange is None or self._exchange[0] is not peers:
                self._exchange = peers, PageExchange(self._open_cache(), peers)
            return self._exchange[1]
