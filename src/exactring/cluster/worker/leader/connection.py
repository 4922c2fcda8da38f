"""The control connection: finding the leader, and reconnecting without overloading it.

A silent leader may only be behind, and a thousand reconnections would keep it so. A worker
therefore leaves an open connection only once it has a better one (journal/voters.md).
"""

import asyncio
import contextlib
import itertools
import logging
import os
import random
import time
from collections.abc import Callable, Iterable
from http import HTTPStatus
from typing import Any, NoReturn

import aiohttp
from aiohttp import ClientWebSocketResponse as Socket

from exactring.cluster import protocol
from exactring.cluster.control.health.heartbeats import INTERVALS_PER_LEADER_TIMEOUT
from exactring.cluster.machine.events import LeaderMissed, ProcessExit
from exactring.cluster.network.addresses import find_routed_host, format_url
from exactring.cluster.network.connector import UserCheckingConnector
from exactring.cluster.network.fragments import SUBPROTOCOL, MessageFraming
from exactring.cluster.settings import DEFAULT_FAILURE_TIMEOUT_S
from exactring.cluster.worker.resources import Resources, Send
from exactring.system.decoding import DECODE_ERRORS

# Durations, as multiples of the failure timeout.
RETRY_INTERVAL = 0.03  # doubles after each attempt at a URL, up to the limit of _draw_delay_s
UNKNOWN_SIZE_RETRY_INTERVAL = 0.2
CONNECT_TIMEOUT_FACTOR = 0.4  # may double after each timeout, up to MAX_CONNECT_TIMEOUT_FACTOR
MAX_CONNECT_TIMEOUT_FACTOR = 4
WAITING_TIMEOUT_FACTOR = 1  # without a leader, after which a worker tells the followers
# In the leader's heartbeat intervals: after this silence, a stalled worker asks the followers.
STALLED_SILENCE_LIMIT = 1.2
_STALL_POLL_INTERVAL_S = 0.1
HANDSHAKE_COST_S = 0.002  # the coordinator's processor time for one TLS connection, rounded up
# Added to the connect timeout for each worker. An attempt that gives up in the coordinator's queue
# still costs it a handshake, and so makes the others time out too.
QUEUE_TIME_S = 0.01
# The same for the oldest attempt at each URL, which stays open beside the later ones. It keeps its
# position in the queue of a starved coordinator, and delays no attempt after a partition.
MAX_QUEUE_TIME_S = 0.5
# How long the earlier URLs together delay the first attempt at a later one. Coordinators with
# separate stores all accept, and the order keeps the workers together.
MAX_PRECEDENCE_S = 0.8

_logger = logging.getLogger(__name__)

Receive = Callable[[protocol.CoordinatorMessage], None]
_Attempts = set[asyncio.Task[Socket]]


async def maintain_connection(
    resources: Resources,
    create_hello: Callable[[], protocol.Hello],
    open_session: Callable[[Send], Receive],
    is_handed_over: Callable[[], bool],
    is_stalled: Callable[[], bool] = lambda: False,
) -> NoReturn:
    """Stay connected to whichever coordinator leads. Training goes on between connections."""
    async with aiohttp.ClientSession(connector=UserCheckingConnector()) as session:
        dialer = _Dialer(resources, session, lambda: create_hello().ring_size, is_stalled)
        url, socket = await dialer.connect()
        while True:
            _update_routed_host(resources, socket)
            connection = _Connection(resources, socket, create_hello(), open_session)
            try:
                replacement = await connection.serve(url, dialer)
            finally:
                await connection.close()
            if is_handed_over():  # a leader would count it as joined again, and its exit as a loss
                await asyncio.Event().wait()
            url, socket = replacement or await dialer.connect(is_delayed=True)


def _update_routed_host(resources: Resources, socket: Socket) -> None:
    """The coordinator's name may not have resolved when the worker started."""
    if address := socket.get_extra_info("peername"):
        url = format_url(address[0], address[1], uses_tls=False)
        resources.routed_host = (
            find_routed_host(resources.settings.host, [url]) or resources.routed_host
        )
        resources.first_routed_host = resources.first_routed_host or resources.routed_host


async def _wait_for_first(
    futures: Iterable[asyncio.Future[Any]], timeout_s: float | None = None
) -> None:
    await asyncio.wait(futures, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)


async def _discard_attempts(attempts: Iterable[asyncio.Task[Socket]]) -> None:
    for attempt in [item for item in attempts if not item.cancel()]:
        if attempt.exception() is None:
            await attempt.result().close()


class _Search:
    """The state that the URLs share during one call of _Dialer.connect."""

    def __init__(self, urls: tuple[str, ...], started_at_s: float) -> None:
        self.urls, self.started_at_s = urls, started_at_s
        self.attempts: dict[str, _Attempts] = {url: set() for url in urls}
        self.first_failures: dict[str, asyncio.Future[None]] = {}
        self._is_follower: dict[str, bool] = {}  # by the URLs that failed since the last report

    def record_failure(self, url: str, is_follower: bool) -> LeaderMissed | None:
        """Return a report once every URL has failed since the last one."""
        if not self.first_failures[url].done():
            self.first_failures[url].set_result(None)
        self._is_follower[url] = is_follower
        if len(self._is_follower) < len(self.attempts):
            return None
        results, self._is_follower = self._is_follower, {}
        return LeaderMissed(has_follower=any(results.values()))


class _Dialer:
    """Tries each URL on its own schedule, so that a silent one delays no attempt at another."""

    def __init__(
        self,
        resources: Resources,
        session: aiohttp.ClientSession,
        get_ring_size: Callable[[], int],
        is_stalled: Callable[[], bool],
    ) -> None:
        self._resources, self._session, self._is_stalled = resources, session, is_stalled
        self._next_index = 0
        self._logged_problems: set[tuple[str, type]] = set()
        self._get_ring_size = (
            get_ring_size  # how many workers may be connecting at once; 0 if unknown
        )

    async def connect(self, is_delayed: bool = False) -> tuple[str, Socket]:
        """Return a leader's URL and socket. is_delayed waits before the first attempt too."""
        urls, index = self._resources.settings.coordinator_urls, self._next_index
        search = _Search(urls[index:] + urls[:index], time.monotonic())
        tasks: list[asyncio.Task[Socket]] = []
        try:
            if is_delayed:
                await asyncio.sleep(self._draw_delay_s(0))
            for url in search.urls:
                search.first_failures[url] = failure = asyncio.get_running_loop().create_future()
                tasks.append(asyncio.create_task(self._repeat_attempts(url, search)))
                if len(tasks) < len(urls):
                    timeout_s = MAX_PRECEDENCE_S / (len(urls) - 1)
                    await _wait_for_first([*tasks, failure], timeout_s)
                if any(task.done() for task in tasks):
                    break
            await _wait_for_first(tasks)
            offset = [task.done() for task in tasks].index(True)
            self._next_index = (index + offset + 1) % len(urls)
            return search.urls[offset], tasks.pop(offset).result()
        finally:
            await _discard_attempts([*tasks, *itertools.chain(*search.attempts.values())])

    async def _repeat_attempts(self, url: str, search: _Search) -> Socket:
        timeout, failure_count = CONNECT_TIMEOUT_FACTOR, 0
        while True:
            waiting_s = WAITING_TIMEOUT_FACTOR * self._resources.failure_timeout_s
            is_waiting = failure_count > 0 and time.monotonic() >= search.started_at_s + waiting_s
            try:
                return await self._add_attempt(search.attempts[url], url, timeout, is_waiting)
            except (aiohttp.ClientError, OSError) as error:
                if getattr(error, "status", None) == HTTPStatus.CONFLICT:
                    os._exit(ProcessExit.NEEDS_AGENT)
                # After a partition, a longer attempt would delay the failover of a ring.
                may_wait_longer = len(search.urls) == 1 or not self._get_ring_size()
                if isinstance(error, TimeoutError) and may_wait_longer:
                    timeout = min(2 * timeout, MAX_CONNECT_TIMEOUT_FACTOR)
                self._log_problem(url, error)
                is_follower = isinstance(error, aiohttp.WSServerHandshakeError)
                if missed := search.record_failure(url, is_follower):
                    self._resources.report_contact(missed)
            failure_count += 1
            await asyncio.sleep(self._draw_delay_s(failure_count))

    async def _add_attempt(
        self, attempts: _Attempts, url: str, timeout: float, is_waiting: bool
    ) -> Socket:
        """Return the first socket that any of attempts opens, or raise the new one's error."""
        queue_time_s = QUEUE_TIME_S if attempts else MAX_QUEUE_TIME_S
        newest = asyncio.create_task(self._open_socket(url, timeout, is_waiting, queue_time_s))
        attempts.add(newest)
        async with asyncio.timeout(self._compute_timeout_s(timeout, QUEUE_TIME_S)):
            while True:
                done, _ = await asyncio.wait(attempts, return_when=asyncio.FIRST_COMPLETED)
                attempts.remove(attempt := done.pop())
                if attempt is newest or attempt.exception() is None:
                    return attempt.result()

    async def find_successor(self, leader_url: str) -> tuple[str, Socket] | None:
        """If the steps wait, tell each follower so, and return one that has taken over."""
        other_urls = [url for url in self._resources.settings.coordinator_urls if url != leader_url]
        if other_urls and self._is_stalled():
            await asyncio.sleep(self._draw_delay_s(0))
            for url in other_urls:
                with contextlib.suppress(aiohttp.ClientError, OSError):
                    return url, await self._open_socket(url, CONNECT_TIMEOUT_FACTOR, False)
        return None

    def _draw_delay_s(self, failure_count: int) -> float:
        """Spread the workers' attempts over the time that their handshakes take a coordinator."""
        # A new leader waits only RECONNECTION_WAIT_S for the machines that may know later steps.
        timeout_s = min(self._resources.failure_timeout_s, DEFAULT_FAILURE_TIMEOUT_S)
        first_s, spread_s = RETRY_INTERVAL * timeout_s, HANDSHAKE_COST_S * self._get_ring_size()
        limit_s = first_s + 2 * spread_s if spread_s else UNKNOWN_SIZE_RETRY_INTERVAL * timeout_s
        return random.uniform(0, min(limit_s, (first_s + spread_s) * 2 ** min(failure_count, 10)))

    def _compute_timeout_s(self, timeout: float, queue_time_s: float) -> float:
        """timeout is in failure timeouts, and queue_time_s is added for each worker."""
        return timeout * self._resources.failure_timeout_s + queue_time_s * self._get_ring_size()

    async def _open_socket(
        self, url: str, timeout: float, is_waiting: bool, queue_time_s: float = QUEUE_TIME_S
    ) -> Socket:
        resources = self._resources
        flags = {protocol.WAITING_HEADER: is_waiting, protocol.STALLED_HEADER: self._is_stalled()}
        async with asyncio.timeout(self._compute_timeout_s(timeout, queue_time_s)):
            return await self._session.ws_connect(
                url + protocol.WORKER_PATH,
                ssl=resources.tls.client if resources.tls else True,
                headers={name: "1" for name, is_set in flags.items() if is_set},
                protocols=[SUBPROTOCOL],
                max_msg_size=protocol.MAX_MESSAGE_BYTES,
                timeout=aiohttp.ClientWSTimeout(ws_close=0.01),
            )

    def _log_problem(self, url: str, error: Exception) -> None:
        is_follower = isinstance(error, aiohttp.WSServerHandshakeError)
        is_first_worker = self._resources.settings.worker_index == 0
        if is_first_worker and not is_follower and (url, type(error)) not in self._logged_problems:
            self._logged_problems.add((url, type(error)))
            _logger.info("no connection to the coordinator at %s: %r", url, error)


class _Connection:
    def __init__(
        self,
        resources: Resources,
        socket: Socket,
        hello: protocol.Hello,
        open_session: Callable[[Send], Receive],
    ) -> None:
        self._resources, self._socket = resources, socket
        self._loop = asyncio.get_running_loop()
        self._framing = MessageFraming(socket.protocol)
        self._outbox: asyncio.Queue[bytes] = asyncio.Queue()
        self._outbox.put_nowait(protocol.encode_message(hello))
        self._is_open = True
        self._heard_at_s = self._loop.time()
        self._search: asyncio.Task[tuple[str, Socket]] | None = None
        self._reader = asyncio.create_task(self._read_messages(open_session(self._send)))
        self._writer = asyncio.create_task(self._write_messages())

    async def serve(self, url: str, dialer: _Dialer) -> tuple[str, Socket] | None:
        """Return None when the connection to url closes, or a replacement when it stays silent."""
        while not self._reader.done():
            heard_at_s = self._heard_at_s
            # Short, because the first message may lower the failure timeout.
            interval_s = self._resources.heartbeat_interval_s
            silence_s = self._loop.time() - heard_at_s
            if (wait_s := min(INTERVALS_PER_LEADER_TIMEOUT * interval_s - silence_s, 1.0)) > 0:
                early_wait_s = STALLED_SILENCE_LIMIT * self._resources.leader_interval_s - silence_s
                if early_wait_s <= 0 and (found := await self._find_successor(url, dialer)):
                    return found
                wait_s = min(wait_s, max(early_wait_s, _STALL_POLL_INTERVAL_S))
                await asyncio.wait([self._reader], timeout=wait_s)
                continue
            self._search = search = asyncio.create_task(dialer.connect(is_delayed=True))
            await asyncio.wait([search])
            if search.cancelled():
                continue
            new_url, socket = search.result()
            if new_url == url:  # a leader that wakes up accepts before it sends heartbeats
                await asyncio.wait([self._reader], timeout=self._resources.heartbeat_interval_s)
            if self._heard_at_s == heard_at_s or self._reader.done():
                return new_url, socket
            await self._close_socket(socket)
        self._reader.result()
        return None

    async def _find_successor(self, url: str, dialer: _Dialer) -> tuple[str, Socket] | None:
        """Give up when the connection closes, because url may then have a new leader."""
        search = asyncio.create_task(dialer.find_successor(url))
        try:
            await _wait_for_first([search, self._reader])
            return search.result() if search.done() else None
        finally:
            search.cancel()

    async def close(self) -> None:
        self._is_open = False
        self._resources.disconnection_count += 1
        self._reader.cancel()
        self._writer.cancel()
        await self._close_socket(self._socket)

    def _send(self, message: protocol.WorkerMessage) -> None:
        if self._is_open:
            frame = protocol.encode_message(message)
            self._loop.call_soon_threadsafe(self._outbox.put_nowait, frame)

    async def _read_messages(self, receive: Receive) -> None:
        try:
            while (frame := await self._socket.receive()).type == aiohttp.WSMsgType.BINARY:
                self._heard_at_s = self._loop.time()
                if self._search:
                    self._search.cancel()
                    self._search = None
                if (content := self._framing.receive_frame(frame.data)) is not None:
                    receive(protocol.decode_coordinator_message(content))
        except (aiohttp.ClientError, OSError, *DECODE_ERRORS) as error:
            _logger.info("the connection to the coordinator failed: %r", error)

    async def _write_messages(self) -> None:
        with contextlib.suppress(aiohttp.ClientError, OSError):  # the reader notices as well
            while True:
                for frame in self._framing.split_message(await self._outbox.get()):
                    await self._socket.send_bytes(frame)

    async def _close_socket(self, socket: Socket) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(RETRY_INTERVAL * self._resources.failure_timeout_s):
                await socket.close()
