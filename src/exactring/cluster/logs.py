"""Structured logs: one JSON object per line."""

import logging
import os
import sys
import time
from datetime import UTC, datetime

import msgspec

from exactring.cluster.rate_limit import RateLimiter
from exactring.errors import InputError

LEVEL_VARIABLE = "EXACTRING_LOG_LEVEL"
BURST_LINE_COUNT = 500
LINES_PER_SECOND = 1.0


class JsonFormatter(logging.Formatter):
    """Adds the dictionary that a call passes as extra={"fields": ...} to the line."""

    def __init__(self, process_name: str) -> None:
        super().__init__()
        self._process_name = process_name

    def format(self, record: logging.LogRecord) -> str:
        line = {
            "time": datetime.fromtimestamp(record.created, UTC),
            "level": record.levelname.lower(),
            "process": self._process_name,
            "pid": record.process,
            "message": record.getMessage(),
        }
        if record.exc_info:
            line["exception"] = self.formatException(record.exc_info)
        fields = {k: v for k, v in getattr(record, "fields", {}).items() if k not in line}
        return msgspec.json.encode(line | fields, enc_hook=str).decode()


class RateLimitFilter(logging.Filter):
    """Limits each logging call of the source, also a library's. Debug lines are not limited."""

    def __init__(self) -> None:
        super().__init__()
        self._limiter = RateLimiter(BURST_LINE_COUNT, LINES_PER_SECOND)

    def filter(self, record: logging.LogRecord) -> bool:
        if record.levelno <= logging.DEBUG:
            return True
        # One call logs all events, so their names tell them apart.
        key = record.pathname, record.lineno, record.msg if hasattr(record, "fields") else None
        fields = self._limiter.admit_line(key, time.monotonic())
        if fields:
            record.fields = getattr(record, "fields", {}) | fields
        return fields is not None


def configure_logging(process_name: str) -> None:
    """Log to standard error as process_name, at the level that EXACTRING_LOG_LEVEL names."""
    level = os.environ.get(LEVEL_VARIABLE, "info").upper()
    if level not in logging.getLevelNamesMapping():
        raise InputError(f"{LEVEL_VARIABLE} = {level} must be debug, info, warning or error")
    handler = logging.StreamHandler(sys.stderr)
    handler.setFormatter(JsonFormatter(process_name))
    handler.addFilter(RateLimitFilter())
    logging.basicConfig(handlers=[handler], level=logging.WARNING, force=True)
    logging.getLogger("exactring").setLevel(level)
