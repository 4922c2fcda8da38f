"""Ending a coordinator whose errors repeat (journal/bit-flip-campaign.md).

A new term rebuilds the leader's state, but only a new process repairs a flipped bit in a module.
"""

import logging
import os
from collections import Counter

from aiohttp import web
from aiohttp.typedefs import Handler

from exactring.errors import ExactringError

MAX_CONSECUTIVE_ERROR_COUNT = 10


class DamagedProcessError(ExactringError):
    """A new coordinator process may succeed."""


class DamagedCodeHandler(logging.Handler):
    """Exits on a logged exception that only damaged code raises. The event loop may not work."""

    def emit(self, record: logging.LogRecord) -> None:
        error_type = record.exc_info[0] if record.exc_info else None
        has_lost_thread = (record.name, record.levelno) == ("concurrent.futures", logging.CRITICAL)
        if has_lost_thread or error_type in (NameError, SystemError):
            os._exit(DamagedProcessError.exit_code)


class InternalErrors:
    """Counts consecutive unexpected exceptions by their source."""

    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()

    def wrap_handler(self, handle: Handler) -> Handler:
        """handle must be one that no request can make fail."""

        async def handle_request(request: web.Request) -> web.StreamResponse:
            source = f"the route {request.path}"
            try:
                response = await handle(request)
            except Exception as error:
                self.counts[source] += not isinstance(error, web.HTTPException | OSError)
                raise
            del self.counts[source]
            return response

        return handle_request

    def check_counts(self) -> None:
        for source, count in self.counts.items():
            if count >= MAX_CONSECUTIVE_ERROR_COUNT:
                raise DamagedProcessError(
                    f"{source} failed {count} times in a row; restart the coordinator"
                )
