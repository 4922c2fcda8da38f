"""Fetching the pages of a worker's coming slices, so that no step waits for another machine."""

import copy
import itertools
import logging
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple, TypeVar

from exactring.cluster.network.chunk_transfer import DatasetRequest, PageRequest
from exactring.cluster.worker.cancellation import CancelledError
from exactring.cluster.worker.pages.page_exchange import PageExchange, Peers
from exactring.cluster.worker.pages.page_requests import Address, PageClient, serve_requests
from exactring.cluster.worker.pages.page_windows import (
    Extent,
    Move,
    Window,
    allocate_window,
    apply_move,
    copy_known_pages,
    is_bulk_slice,
    plan_first_fetch,
    plan_prefetch,
)
from exactring.cluster.worker.pages.shard_refill import RETRY_INTERVAL_S, refill_cache
from exactring.cluster.worker.pages.store_access import MAX_WITNESS_COUNT, StoreAccess
from exactring.cluster.worker.pages.transfer_pacer import TransferPacer
from exactring.datasets.dataset import PageTable
from exactring.errors import ExactringError
from exactring.job.arrays import Int64Array
from exactring.job.spec import Job
from exactring.numerics.sampling.schedule import Schedule
from exactring.object_store import StoreUnavailableError
from exactring.system import tracing
from exactring.system.background import start_daemon_call
from exactring.transport.connection import Connection
from exactring.transport.endpoint import TlsContexts
from exactring.transport.idle_requests import RequestHandler

_REQUEST_THREAD_COUNT = 8
# More answers at once would queue ahead of a step's frames, and preempt its compute threads.
_PACED_REQUEST_THREAD_COUNT = 2
_CANCELLATION_POLL_INTERVAL_S = 0.1
_OPEN_TIMEOUT_S = 10.0
_PERMIT_TIMEOUT_S = 2.0
_MAX_PART_COUNT = 64
_DIAGNOSIS_LIFETIME_S = 15.0  # it is repeated while the problem lasts

Result = TypeVar("Result")
_logger = logging.getLogger(__name__)


class _Generation:
    """What a PagePrefetcher keeps until its peers change."""

    def __init__(
        self,
        peers: Peers,
        access: StoreAccess,
        client: PageClient,
        refill_delay_s: float,
        pacer: TransferPacer,
    ) -> None:
        self.peers, self._access, self._client = peers, access, client
        self._addresses = list(peers.choose_servers().values())[1:]
        client.retain_peers(self._addresses)
        # For two prefetches and a step that waits. Starting a thread would block the step.
        self.fetch_threads = ThreadPoolExecutor(3, "windows")
        # Those of an earlier generation may wait for a lost peer.
        self._request_threads = ThreadPoolExecutor(_REQUEST_THREAD_COUNT, "pages")
        self.paced_threads = ThreadPoolExecutor(_PACED_REQUEST_THREAD_COUNT, "pages")
        self.store_error: str | None = None  # with which the last attempt to fetch failed
        self.store_problem: str | None = None
        self.diagnosed_at_s = 0.0
        self.exchange = start_daemon_call(
            lambda: self.retry_until_available(self._create_exchange), "pages"
        )
        if peers.fills_cache:
            # An error here is reported by the first read of the shard.
            start_daemon_call(lambda: self._refill_cache(refill_delay_s, pacer), "shards")

    def close(self) -> None:
        """End the idle threads. A reference cycle would keep them until a full collection."""
        for executor in self.fetch_threads, self._request_threads, self.paced_threads:
            executor.shutdown(wait=False)

    def retry_until_available(self, call: Callable[[], Result]) -> Result:
        while True:
            self.peers.cancellation.raise_if_cancelled()
            try:
                result, self.store_error = call(), None
                return result
            except StoreUnavailableError as error:
                _logger.warning("waiting for the object store: %s", error)
                self.store_error = str(error)
                self._diagnose_store()
                time.sleep(RETRY_INTERVAL_S)

    def wait_for_result(self, future: Future[Result]) -> Result:
        while True:
            try:
                return future.result(_CANCELLATION_POLL_INTERVAL_S)
            except TimeoutError:
                self.peers.cancellation.raise_if_cancelled()

    def _create_exchange(self) -> PageExchange:
        cache = self._access.open_cache(self._client, self._addresses[:MAX_WITNESS_COUNT])
        return PageExchange(self._access, cache, self.peers, self._client, self._request_threads)

    def _refill_cache(self, delay_s: float, pacer: TransferPacer) -> None:
        time.sleep(delay_s)
        refill_cache(self.exchange.result(), pacer, self._diagnose_store)

    def _diagnose_store(self) -> None:
        self.store_problem = self._access.find_own_problem(self._client, self._addresses)
        self.diagnosed_at_s = time.monotonic()


class _Fetch(NamedTuple):
    extent: Extent
    future: Future[Window]
    permits: threading.Semaphore  # each lets a paced fetch request one part of its pages
    is_detached: threading.Event  # a step may be waiting for it
    finished_parts: list[tuple[PageTable, Int64Array]]  # the window's table, and filled rows


class _Stream:
    """The windows of one range of positions, which moves slowly from step to step."""

    def __init__(self) -> None:
        self.windows: list[Window] = []  # in the order of their steps
        self.previous_window: Window | None = None  # a failure repeats the steps in flight
        self.prefetch: _Fetch | None = None
        self.interrupted_fetch: _Fetch | None = None  # the prefetch of an earlier generation
        self.move: Move | None = None  # the last one that this generation has announced

    def find_window(self, step: int, positions: range) -> Window | None:
        return next((w for w in self.windows if w.extent.has_slice(step, positions)), None)

    def has_most_positions(self, step: int, positions: range) -> bool:
        extents = (window.extent for window in self.windows if step in window.extent.steps)
        return any(2 * item.count_common_positions(positions) > len(positions) for item in extents)

    def detach_prefetch(self) -> None:
        """Forget the prefetch, and let it finish without pacing."""
        if fetch := self.prefetch:
            fetch.is_detached.set()
            fetch.permits.release(_MAX_PART_COUNT)
        self.prefetch = None

    def begin_generation(self) -> None:
        """Keep all pages that the repeated steps and the next prefetch can use."""
        previous, starts = self.previous_window, [x.extent.steps.start for x in self.windows[:1]]
        if previous and starts == [previous.extent.steps.stop]:
            self.windows = [previous, *self.windows]
        self.interrupted_fetch = self.prefetch or self.interrupted_fetch
        self.previous_window = self.move = None
        self.detach_prefetch()

    def drop_windows(self, step: int) -> None:
        """Drop the windows that end before step."""
        while self.windows and self.windows[0].extent.steps.stop <= step:
            self.previous_window = self.windows.pop(0)

    def take_known_pages(self, steps: range) -> Iterator[PageTable]:
        """Return the pages that have arrived for steps. The iterator copies some of them."""

        def overlaps_steps(extent: Extent) -> bool:
            return extent.steps.start < steps.stop and steps.start < extent.steps.stop

        tables = [window.table for window in self.windows if overlaps_steps(window.extent)]
        fetch, parts = self.interrupted_fetch, []
        if fetch and overlaps_steps(fetch.extent):
            parts = [*fetch.finished_parts]
        if fetch and fetch.extent.steps.stop <= steps.stop:
            self.interrupted_fetch = None
        copies = (PageTable(x.page_numbers[rows], x.pages[rows]) for x, rows in parts)
        return itertools.chain(tables, copies)

    def add_window(self, window: Window) -> None:
        """Replace the window that it widens, or append it."""
        steps = window.extent.steps
        earlier = [item for item in self.windows if item.extent.steps.stop <= steps.start]
        later = [item for item in self.windows if item.extent.steps.start == steps.stop]
        self.windows = [*earlier, window, *later]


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
        self._access = StoreAccess(
            cache_directory, location, job.data.dataset_hash, max_cache_bytes
        )
        self._client: PageClient | None = None
        self._generation: _Generation | None = None
        self._refill_due_at_s, self._pacer = 0.0, TransferPacer()
        self._window_lock, self._has_read_slice = threading.Lock(), False
        self._streams = {True: _Stream(), False: _Stream()}  # for own slices, and for checked ones

    @property
    def page_error(self) -> str | None:
        """The store's error, while a step needs pages that no machine of the generation has."""
        generation = self._get_live_generation()
        return generation.store_error if generation and self._window_lock.locked() else None

    @property
    def store_problem(self) -> str | None:
        """Why this worker cannot get a shard that it needs, if that is its own fault."""
        generation = self._get_live_generation()
        if generation and time.monotonic() < generation.diagnosed_at_s + _DIAGNOSIS_LIFETIME_S:
            return generation.store_problem
        return None

    def open_cache(self, peer_addresses: Sequence[Address], tls: TlsContexts | None) -> None:
        """A joiner's check. Raises ExactringError if it is new, and alone cannot read the store.

        During an outage it passes, and takes its shards from the peers.
        """
        if self._access.open_stored_cache() is None:
            client = self._get_client(tls)
            if problem := self._access.find_own_problem(client, peer_addresses):
                raise ExactringError(problem)
            self._access.open_cache(client, peer_addresses)

    def open_connections(self, addresses: Sequence[Address], tls: TlsContexts | None) -> None:
        """Set up a joiner's first fetch, for which all steps will wait (journal/held-joins.md)."""
        client = self._get_client(tls)

        def connect_peer(address: Address) -> None:
            with suppress(OSError):
                client.list_shards(address)

        self._access.create_clients()
        with ThreadPoolExecutor(_REQUEST_THREAD_COUNT, "pages") as executor:
            list(executor.map(connect_peer, addresses))

    def begin_generation(self, peers: Peers, refill_delay_s: float = 0.0) -> None:
        """Use peers from now on. The windows stay, since their pages are verified.

        Shards move only after refill_delay_s, which a further generation does not extend. The
        downloads of a cold start continue at once. A worker that has read a slice, or whose first
        generation has a refill_delay_s, is past the cold start, and waits for no delayed download.
        """
        if refill_delay_s and (self._has_read_slice or self._generation is None):
            self._access.end_cold_start()
        if (now_s := time.monotonic()) >= self._refill_due_at_s:
            self._refill_due_at_s = now_s + refill_delay_s
        delay_s = min(refill_delay_s, self._refill_due_at_s - now_s)
        delay_s = 0.0 if self._pacer.urgent_shards else delay_s
        client, previous = self._get_client(peers.tls), self._generation
        self._generation = _Generation(peers, self._access, client, delay_s, self._pacer)
        if previous:
            previous.close()
        for stream in self._streams.values():
            stream.begin_generation()

    def discard_memory(self) -> None:
        """Between generations, drop the pages and their hashes, which may have a flipped bit."""
        self._streams = {True: _Stream(), False: _Stream()}
        self._access.reload_page_hashes()

    def request_slice(self, step: int, cursor: int, positions: range, is_own: bool) -> None:
        """Before a generation's first wait_for_slice, start fetching what that will lack."""
        stream = self._streams[is_own]
        with self._window_lock:
            if not any(item.find_window(step, positions) for item in (stream, self._streams[True])):
                steps = range(step, (self._job.steps if step > 1 else step) + 1)  # 1 may be cold
                stream.prefetch = self._restart_stream(stream, steps, cursor, positions)

    def wait_for_slice(
        self, step: int, cursor: int, positions: range, is_own: bool = True
    ) -> Window:
        """Return a window with the records at positions of step. cursor is that of the step before.

        It waits through an outage of the store, and raises CancelledError if the generation ends.
        """
        assert self._generation is not None
        stream, batch_size = self._streams[is_own], self._job.global_batch_size
        is_bulk = is_bulk_slice(positions, batch_size)
        with self._window_lock:
            if not is_own and (window := self._streams[True].find_window(step, positions)):
                return window
            fetch, window = stream.prefetch, stream.find_window(step, positions)
            is_useful = fetch and (
                step >= fetch.extent.steps.start
                if is_bulk
                else fetch.extent.has_slice(step, positions)
            )
            if fetch and ((is_useful and not window) or fetch.future.done()):
                stream.detach_prefetch()
                stream.add_window(self._generation.wait_for_result(fetch.future))
                window = window or stream.find_window(step, positions)
            if window is None and is_bulk and stream.has_most_positions(step, positions):
                fetch = self._start_fetch(Extent(range(step, step + 1), cursor, positions))
                window = self._generation.wait_for_result(fetch.future)
            elif window is None:
                # At a cold start, each page may cost a request to the store.
                last_step = self._job.steps if stream.windows else step
                fetch = self._restart_stream(stream, range(step, last_step + 1), cursor, positions)
                stream.add_window(window := self._generation.wait_for_result(fetch.future))
            self._has_read_slice = True
            stream.drop_windows(step)
            if not (stream.windows and stream.windows[0].extent.steps.start <= step + 1):
                stream.windows = [window]
            if stream.prefetch is None:
                extent = plan_prefetch(stream.windows, step, positions, batch_size, self._job.steps)
                move = stream.move if stream.move and stream.move.first_step > step else None
                if extent and (extent := apply_move(extent, move)).positions:
                    # The last step before the window is left free, for a slow machine's answer.
                    part_count = min(max(1, extent.steps.start - step - 1), len(extent.steps))
                    stream.prefetch = self._start_fetch(extent, part_count if is_bulk else None)
            return window

    def announce_slice(self, first_step: int, positions: range, is_own: bool) -> None:
        self._streams[is_own].move = Move(first_step, positions)

    def notify_idle_network(self) -> None:
        """Let each paced prefetch request its next part. Any thread may call it, once a step."""
        self._pacer.notify_idle_network()
        for stream in self._streams.values():
            if fetch := stream.prefetch:
                fetch.permits.release()

    def serve_request(
        self, connection: Connection, request: PageRequest | DatasetRequest
    ) -> RequestHandler | None:
        if generation := self._get_live_generation():
            # Until the share is set, a request to load a shard would read only its pages.
            with suppress(TimeoutError, CancelledError, ExactringError):
                generation.exchange.result(0 if generation.store_error else _OPEN_TIMEOUT_S)
        if cache := self._access.open_stored_cache():
            return serve_requests(connection, request, cache, self._access.check_store)
        return None

    def _restart_stream(
        self, stream: _Stream, steps: range, cursor: int, positions: range
    ) -> _Fetch:
        """Begin again with a short window: the next step would wait while a long one is widened."""
        extent = plan_first_fetch(steps, cursor, positions, self._job.global_batch_size)
        fetch = self._start_fetch(extent)
        stream.windows = []
        stream.detach_prefetch()
        return fetch

    def _start_fetch(self, extent: Extent, part_count: int | None = None) -> _Fetch:
        """With a part_count, the fetch is paced: each part waits for notify_idle_network."""
        generation, steps = self._generation, extent.steps
        permits, is_detached = threading.Semaphore(part_count is None), threading.Event()
        assert generation is not None
        known = itertools.chain(*(x.take_known_pages(steps) for x in self._streams.values()))
        finished_parts: list[tuple[PageTable, Int64Array]] = []

        def wait_for_permit() -> Executor | None:
            """A part whose permit is already there is late, and so uses all request threads."""
            if permits.acquire(blocking=False):
                return None
            permits.acquire(timeout=_PERMIT_TIMEOUT_S)
            return None if is_detached.is_set() else generation.paced_threads

        def fetch_window() -> Window:
            exchange, executor = generation.exchange.result(), wait_for_permit()
            window = allocate_window(self._schedule, exchange.cache, extent)
            table, step_count = window.table, len(window.extent.steps)
            parts = exchange.split_by_source(table, copy_known_pages(table, known), part_count or 1)
            for index, rows in enumerate(parts):
                executor = wait_for_permit() if index else executor
                fill_rows = partial(exchange.fill_rows, table, rows, executor)
                with tracing.trace_block("pages", step_count=step_count, page_count=len(rows)):
                    generation.retry_until_available(fill_rows)
                finished_parts.append((table, rows))
            return window

        future = generation.fetch_threads.submit(fetch_window)
        return _Fetch(extent, future, permits, is_detached, finished_parts)

    def _get_client(self, tls: TlsContexts | None) -> PageClient:
        self._client = self._client or PageClient(tls)
        return self._client

    def _get_live_generation(self) -> _Generation | None:
        generation = self._generation
        return generation if generation and not generation.peers.cancellation.is_cancelled else None
