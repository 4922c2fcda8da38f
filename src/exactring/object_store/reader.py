"""One version of an object as a seekable file."""

import errno
import io
import os
from collections.abc import Callable

from exactring.object_store.operations import ObjectVersion, read_confirmed_range

_MIN_REQUEST_BYTES = 64 << 10
_MAX_READ_AHEAD_BYTES = 16 << 20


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
