"""Request connections between two requests. A thread for each would be one for every peer."""

import logging
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Optional
from weakref import WeakKeyDictionary

from exactring.transport.connection import Connection
from exactring.transport.idle_links import IdleLinks

# Serves one request. It returns the handler of the next, or None to close the connection.
RequestHandler = Callable[[Connection], Optional["RequestHandler"]]

MAX_THREAD_COUNT = 32
IDLE_TIMEOUT_S = 120.0

_logger = logging.getLogger(__name__)


class IdleRequests:
    def __init__(self, serve: Callable[[Connection, RequestHandler], None]) -> None:
        """serve is called in a thread of a pool, once a request begins to arrive."""
        self._serve = serve
        self._handlers: WeakKeyDictionary[Connection, RequestHandler] = WeakKeyDictionary()
        self._pool = ThreadPoolExecutor(MAX_THREAD_COUNT, "serve")
        self._links = IdleLinks(0, IDLE_TIMEOUT_S, self._resume_connection)

    def add_connection(self, connection: Connection, handler: RequestHandler) -> None:
        """Its peer must send no request before it has the previous answer."""
        self._handlers[connection] = handler
        self._links.add_link(connection, drain=lambda: False)

    def close(self) -> None:
        self._links.close()
        self._pool.shutdown(wait=False)

    def _resume_connection(self, connection: Connection, _hello: bytes) -> None:
        try:
            future = self._pool.submit(self._serve, connection, self._handlers.pop(connection))
        except RuntimeError as error:
            raise ConnectionAbortedError(f"no thread can serve the request: {error}") from error
        future.add_done_callback(lambda done: _log_error(done.exception()))


def _log_error(error: BaseException | None) -> None:
    if error:
        _logger.error("a request failed", exc_info=error)
