"""One version of an object as a seekable file."""

import errno
import io
import os
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import Any

from exactring.object_store.operations import ObjectVersion, read_confirmed_range, read_range
from exactring.system.background import start_daemon_call

_MIN_REQUEST_BYTES = 64 << 10
_MAX_READ_AHEAD_BYTES = 16 << 20
_SCAN_REQUEST_BYTES, _SCAN_REQUEST_COUNT = 8 << 20, 6


class ObjectScanner(io.RawIOBase):
    """Downloads an object once, from its start, in concurrent requests. The caller hashes it."""

    def __init__(self, version: ObjectVersion) -> None:
        self._version, self._requested_count = version, 0
        self._requests, self._block = deque[Future[bytes]](), memoryview(b"")

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any, /) -> int:
        while len(self._requests) < _SCAN_REQUEST_COUNT and (
            count := min(_SCAN_REQUEST_BYTES, self._version.st_size - self._requested_count)
        ):
            request = partial(read_range, self._version, self._requested_count, count)
            self._requests.append(start_daemon_call(request, "download"))
            self._requested_count += count
        if not self._block and self._requests:
            self._block = memoryview(self._requests[0].result())
            self._requests.popleft()
        count = min(len(buffer), len(self._block))
        _copy_bytes(buffer, self._block[:count])
        self._block = self._block[count:]
        return count


def _copy_bytes(target: Any, source: memoryview) -> None:
    """A large copy releases the GIL, which the downloads and the caller's hash need."""
    if len(source) < _MIN_REQUEST_BYTES:
        target[: len(source)] = source
        return
    import numpy as np  # reading a bundle's documents does not need it

    np.frombuffer(target, np.uint8, len(source))[:] = np.frombuffer(source, np.uint8)


class ObjectReader(io.BufferedIOBase):
    """With has_read_ahead, a request is as large as all reads since the last seek together.

    So a random read downloads little more than it needs, and a scan takes few requests.
    """

    def __init__(
        self,
        version: ObjectVersion,
        has_read_ahead: bool,
        read_range: Callable[[ObjectVersion, int, int], bytes] = read_confirmed_range,
    ) -> None:
        self._read_range = read_range
        self._version, self._has_read_ahead = version, has_read_ahead
        self._offset = self._scan_offset = self._buffer_offset = 0
        self._buffer = b""

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        offset += (0, self._offset, self._version.st_size)[whence]
        if offset < 0:
            raise OSError(errno.EINVAL, f"offset {offset} is negative", str(self._version.name))
        if offset != self._offset:
            self._offset = self._scan_offset = offset
        return offset

    def peek(self, size: int = 0, /) -> bytes:
        """IOBase.readline calls this once for each line, so it copies only a few KiB."""
        return self._read_bytes(min(io.DEFAULT_BUFFER_SIZE, self._version.st_size - self._offset))

    def read(self, size: int | None = -1, /) -> bytes:
        remaining = self._version.st_size - self._offset
        content = self._read_bytes(remaining if size is None or size < 0 else min(size, remaining))
        self._offset += len(content)
        return content

    def read1(self, size: int = -1, /) -> bytes:
        return self.read(size)

    def _read_bytes(self, byte_count: int) -> bytes:
        if byte_count <= 0:
            return b""
        start = self._offset - self._buffer_offset
        if start < 0 or start + byte_count > len(self._buffer):
            buffered = self._buffer[start:] if start >= 0 else b""
            offset, request_bytes = self._offset + len(buffered), byte_count - len(buffered)
            if self._has_read_ahead:
                scanned_bytes = min(self._offset - self._scan_offset, _MAX_READ_AHEAD_BYTES)
                request_bytes = max(request_bytes, scanned_bytes, _MIN_REQUEST_BYTES)
            request_bytes = min(request_bytes, self._version.st_size - offset)
            self._buffer = buffered + self._read_range(self._version, offset, request_bytes)
            self._buffer_offset, start = self._offset, 0
        return self._buffer[start : start + byte_count]
