"""Opens, uses and closes all links of one worker in one generation.

Their connections go back to the endpoint, so that the next generation dials only new peers.
"""

import math
import socket
import threading
import time
from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor

from exactring.job.arrays import Bytes
from exactring.step.collective.plan import RingMember, RingPlan
from exactring.transport.connection import Connection
from exactring.transport.endpoint import Endpoint, make_generation_key, open_link, reopen_link
from exactring.transport.errors import LinkError, is_resource_error
from exactring.transport.frames import (
    FrameKey,
    Header,
    Kind,
    decode_header,
    encode_header,
)
from exactring.transport.link_io import (
    NO_PAYLOAD,
    URGENT,
    FrameSink,
    IncomingLink,
    IoThread,
    OutgoingLink,
)

_COMPUTE_THREADS_PER_IO_THREAD = 2
# A first packet to another host can take seconds in a large network, so those dials overlap.
_MIN_DIAL_THREAD_COUNT, _MAX_DIAL_THREAD_COUNT = 3, 128
_MIN_GOODBYE_WAIT_S = 0.05  # for the rest of a frame; a link that needs longer is not kept
_REOPEN_TIMEOUT_FACTOR = 0.2  # link timeouts, after which a kept connection is replaced
# In link timeouts. Links that fail together were last heard at most 0.375 apart.
_SILENCE_THRESHOLD = 0.6
_MAX_UNSENT_SOCKET_BYTES = 256 << 10
_TCP_NOTSENT_LOWAT = 25  # from linux/tcp.h; some builds of Python lack the constant


class Links:
    def __init__(self, endpoint: Endpoint, plan: RingPlan, rank: int, sink: FrameSink) -> None:
        self._endpoint, self._plan, self._rank, self._sink = endpoint, plan, rank, sink
        self._key = make_generation_key(plan.run_key, plan.generation)
        self._lock = threading.Lock()
        self._is_interrupted = False
        self._incoming: list[IncomingLink] = []
        self._dialing: set[Connection] = set()
        self._missing_sources: set[int] = set()
        self._outgoing: dict[int, OutgoingLink] = {}
        self._released_peers: set[int] = set()  # of outgoing links, since close may be repeated
        self._io_threads: list[IoThread] = []
        self._dial_starts_s: dict[int, float] = {}  # by rank, until it is open; -inf if it failed
        self.silent_peers: set[int] = set()  # as of the first interrupt

    def count_sent_bytes(self, is_remote_only: bool) -> int:
        links = list(self._outgoing.items())
        return sum(
            link.sent_byte_count
            for peer, link in links
            if not (is_remote_only and self._is_local(peer))
        )

    def find_only_io_thread(self) -> IoThread | None:
        return self._io_threads[0] if len(self._io_threads) == 1 else None

    def connect(self, sources: Collection[int], targets: Collection[int]) -> None:
        """Open the links to targets. Links from sources are adopted whenever they arrive.

        A source has no deadline, since it may be loading state. It reports its own failed dial.
        """
        members = self._plan.members
        with self._lock:
            if self._is_interrupted:
                return
            self._missing_sources = set(sources)
            thread_count = 1 if self._plan.has_many_links else members[self._rank].thread_count
            thread_count //= _COMPUTE_THREADS_PER_IO_THREAD
            ping = self._encode_signal(Kind.PING, 0)
            for _ in range(max(1, min(thread_count, len(self._missing_sources)))):
                self._io_threads.append(IoThread(self._plan.link_timeout_s, ping, self._sink))
        self._endpoint.claim_links(self._key, self._adopt_link)
        other_hosts = {members[peer].host for peer in targets} - {members[self._rank].host}
        thread_count = min(_MIN_DIAL_THREAD_COUNT + len(other_hosts), _MAX_DIAL_THREAD_COUNT)
        with ThreadPoolExecutor(thread_count, "ring-dial") as executor:
            list(executor.map(self._dial_link, targets))
        self._endpoint.close_outgoing_links()

    def send(self, header: Header, payload: Bytes, priority: int) -> None:
        """Queue a frame as OutgoingLink.send does; payload must not change afterwards."""
        self._outgoing[header.key.peer].send(encode_header(self._key, header), payload, priority)

    def interrupt(self) -> None:
        """Unblock connect, send and IoThread.serve_sockets, from any thread."""
        with self._lock:
            if not self._is_interrupted:
                self.silent_peers = self._find_silent_peers()
            self._is_interrupted = True
            dialing, links = list(self._dialing), list(self._outgoing.values())
            for thread in self._io_threads:
                thread.wake_server()
        for connection in dialing:
            connection.close()
        for link in links:
            link.discard_bulk_frames()

    def close(self, finished_collective: int, wait_s: float) -> None:
        """Tell the targets, within wait_s, that nothing follows finished_collective."""
        self._endpoint.release_links(self._key)
        self.interrupt()
        goodbye = self._encode_signal(Kind.GOODBYE, finished_collective)
        deadline_s = time.monotonic() + max(wait_s, _MIN_GOODBYE_WAIT_S)
        for link in list(self._outgoing.values()):
            link.send(goodbye, NO_PAYLOAD, URGENT, is_last=True)
        for link in list(self._outgoing.values()):
            link.wait_until_sent(deadline_s)
        with self._lock:  # interrupt must not write to a descriptor that stop has closed
            io_threads, self._io_threads = self._io_threads, []
        for thread in io_threads:
            thread.stop()
        # Before the first collective ends, a peer may not have claimed its links.
        self._release_connections(may_keep=finished_collective > 0)

    def _find_silent_peers(self) -> set[int]:
        """Return the peers whose links have failed, or are about to time out."""
        oldest_s = time.monotonic() - _SILENCE_THRESHOLD * self._plan.link_timeout_s
        dials = self._dial_starts_s.copy().items()
        return {link.peer for link in self._incoming if link.last_activity_s < oldest_s} | {
            peer for peer, start_s in dials if start_s < oldest_s
        }

    def _release_connections(self, may_keep: bool) -> None:
        while self._incoming:
            incoming = self._incoming.pop()
            if may_keep and not incoming.is_broken:
                self._endpoint.idle_incoming.add_link(incoming.connection, incoming.discard_frames)
            else:
                incoming.connection.close()
        for peer in self._outgoing.keys() - self._released_peers:
            outgoing, member = self._outgoing[peer], self._plan.members[peer]
            if may_keep and outgoing.is_flushed:
                self._endpoint.keep_outgoing_link((member.host, member.port), outgoing.connection)
            else:
                outgoing.connection.close()
        self._released_peers = set(self._outgoing)

    def _is_local(self, peer: int) -> bool:
        return self._plan.members[peer].machine == self._plan.members[self._rank].machine

    def _encode_signal(self, kind: Kind, collective: int) -> bytes:
        return encode_header(self._key, Header(0, collective, FrameKey(kind, 0, 0), 0))

    def _adopt_link(self, source: int, connection: Connection) -> None:
        with self._lock:
            if self._is_interrupted or source not in self._missing_sources:
                connection.close()
                return
            self._missing_sources.remove(source)
            link = IncomingLink(
                source,
                connection,
                lambda buffer: decode_header(self._key, source, buffer),
                self._sink,
            )
            self._incoming.append(link)
            self._io_threads[len(self._missing_sources) % len(self._io_threads)].add_incoming(link)

    def _register_dial(self, connection: Connection) -> None:
        with self._lock:
            if self._is_interrupted:
                raise ConnectionAbortedError("the generation has ended")
            self._dialing.add(connection)

    def _reopen_link(self, member: RingMember) -> Connection | None:
        """Return the kept connection to member, if there is one and member still answers on it."""
        if connection := self._endpoint.take_outgoing_link((member.host, member.port)):
            try:
                self._register_dial(connection)
                timeout_s = _REOPEN_TIMEOUT_FACTOR * self._plan.link_timeout_s
                reopen_link(connection, timeout_s, self._key, self._rank)
            except OSError:
                connection.close()
                return None
        return connection

    def _dial_link(self, target: int) -> None:
        member = self._plan.members[target]
        self._dial_starts_s[target] = time.monotonic()
        try:
            connection = self._reopen_link(member) or open_link(
                member.host,
                member.port,
                self._endpoint.tls,
                self._plan.link_timeout_s,
                key=self._key,
                link_id=self._rank,
                is_local=self._is_local(target),
                register=self._register_dial,
            )
        except OSError as error:
            if is_resource_error(error):
                self._sink.fail(error)
            else:
                self._dial_starts_s[target] = -math.inf
                self._sink.fail(LinkError(target, f"cannot connect: {error}", is_silent=True))
            return
        del self._dial_starts_s[target]
        with self._lock:
            if self._is_interrupted:
                connection.close()
                return
            self._dialing.remove(connection)
            if not self._is_local(target):
                # Bulk data waits in our queue, where urgent frames can pass it.
                connection.socket.setsockopt(
                    socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, _MAX_UNSENT_SOCKET_BYTES
                )
            thread = self._io_threads[len(self._outgoing) % len(self._io_threads)]
            self._outgoing[target] = thread.add_outgoing(connection)
