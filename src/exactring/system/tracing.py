"""A timeline of a worker's tasks, frames and forward passes, in Chrome's trace event format.

Tracing is off unless EXACTRING_TRACE_DIR names a directory. It shows what a step waits for, but
costs about 10 us and 100 bytes for each event (journal/overlapped-steps.md).
"""

import contextlib
import functools
import json
import os
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

_DIRECTORY = os.environ.get("EXACTRING_TRACE_DIR")
IS_ENABLED = _DIRECTORY is not None


def record_span(name: str, start_s: float, **arguments: object) -> None:
    """Record an event from start_s, a time of time.monotonic, until now."""
    if IS_ENABLED:
        start_us, stop_us = round(start_s * 1e6), round(time.monotonic() * 1e6)
        event = {"name": name, "ph": "X", "ts": start_us, "dur": stop_us - start_us}
        event |= {"pid": os.getpid(), "tid": threading.get_native_id(), "args": arguments}
        _open_trace(os.getpid()).write(f"{json.dumps(event)},\n".encode())


@contextlib.contextmanager
def trace_block(name: str, **arguments: object) -> Iterator[None]:
    start_s = time.monotonic()
    try:
        yield
    finally:
        record_span(name, start_s, **arguments)


@functools.cache
def _open_trace(pid: int) -> BinaryIO:
    """The format allows the array to stay open, so a killed process leaves a usable file."""
    assert _DIRECTORY is not None
    file = Path(_DIRECTORY, f"trace-{pid}.json").open("wb")  # noqa: SIM115
    file.write(b"[\n")
    return file
