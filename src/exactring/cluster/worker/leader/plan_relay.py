"""A worker's node in the tree that passes a generation's plan down from the leader."""

import asyncio
import hashlib
import threading
import zlib
from collections.abc import Callable
from contextlib import closing, suppress

from msgspec.structs import replace

from exactring.cluster import protocol
from exactring.cluster.network.chunk_transfer import PlanRequest, send_request
from exactring.cluster.worker.leader.connection import Receive
from exactring.cluster.worker.resources import Resources, Send
from exactring.transport.connection import Connection
from exactring.transport.endpoint import open_request_connection

SOURCE_TIMEOUT_FACTOR = 0.2  # failure timeouts, after which the worker asks the leader too


class PlanRelay:
    """Call serve_plan from any thread, and the other methods from the event loop."""

    def __init__(self, resources: Resources) -> None:
        self._resources = resources
        self._condition = threading.Condition()
        self._plan_hash, self._content = b"", b""
        self._pending: tuple[protocol.RelayedStart, Receive] | None = None
        self._is_halted = self._has_asked_leader = False
        self._deferred_calls: list[Callable[[], None]] = []

    def defer_call(self, call: Callable[[], None]) -> bool:
        """If a start is pending, run call only after it, and return True."""
        if self._pending:
            self._deferred_calls.append(call)
        return self._pending is not None

    def expect_plan(self, message: protocol.RelayedStart, send: Send, receive: Receive) -> None:
        """Pass the complete Start to receive once its plan has arrived."""
        self._end_pending_start()
        self._pending = message, receive
        self._is_halted = self._has_asked_leader = False
        if message.source is None:
            return
        loop, timeout_s = asyncio.get_running_loop(), self._get_timeout_s()

        def ask_leader() -> None:
            if self._pending and self._pending[0] is message and not self._has_asked_leader:
                self._has_asked_leader = True
                send(protocol.RequestPlan())

        def fetch_plan(source: tuple[str, int]) -> None:
            with suppress(OSError):
                connection = open_request_connection(*source, self._resources.tls, 2 * timeout_s)
                with closing(connection):
                    send_request(connection, PlanRequest(message.plan_hash))
                    content = bytes(connection.receive_frame(protocol.MAX_MESSAGE_BYTES))
                loop.call_soon_threadsafe(self.receive_plan, content)
            loop.call_soon_threadsafe(ask_leader)

        loop.call_later(timeout_s, ask_leader)
        threading.Thread(target=fetch_plan, args=[message.source], name="plan", daemon=True).start()

    def receive_plan(self, content: bytes) -> None:
        if self._pending is None or hashlib.sha256(content).digest() != self._pending[0].plan_hash:
            return
        (message, receive), self._pending = self._pending, None
        with self._condition:
            self._plan_hash, self._content = message.plan_hash, content
            self._condition.notify_all()
        receive(replace(message.start, plan=zlib.decompress(content)))
        if self._is_halted:
            receive(protocol.Halt())
        self._end_pending_start()

    def observe_message(self, message: protocol.CoordinatorMessage | None) -> None:
        """Keep a pending start in order with the leader's later messages; None is a new session."""
        if isinstance(message, protocol.Halt):
            self._is_halted = True
        elif message is None or isinstance(message, protocol.Survey | protocol.Start):
            self._end_pending_start()

    def serve_plan(self, connection: Connection, request: PlanRequest) -> None:
        """Answer with the plan, which may still be on its way here, or with an empty frame."""
        with self._condition:
            has_plan = self._condition.wait_for(
                lambda: self._plan_hash == request.plan_hash, self._get_timeout_s()
            )
            content = self._content if has_plan else b""
        connection.send_frame(content)

    def _end_pending_start(self) -> None:
        self._pending, calls, self._deferred_calls = None, self._deferred_calls, []
        for call in calls:
            call()

    def _get_timeout_s(self) -> float:
        return SOURCE_TIMEOUT_FACTOR * self._resources.failure_timeout_s
